// Writes and reads a file through the package webhdfs. Usage: node write-and-read.js PORT
const client = require("webhdfs").createClient({ host: "127.0.0.1", port: process.argv[2] });

client.writeFile("/npm-package", "content", (writeError) => {
  console.log(writeError ? "write failed" : "written");
  client.readFile("/npm-package", (readError, content) => {
    console.log(readError ? "read failed" : content.toString());
  });
});
