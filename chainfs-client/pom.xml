<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.chainfs</groupId>
    <artifactId>chainfs</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>chainfs-client</artifactId>
  <description>Java client: write pipeline, pipeline recovery and reads.</description>

  <dependencies>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>io.chainfs</groupId>
      <artifactId>chainfs-transport</artifactId>
      <type>test-jar</type>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-jar-plugin</artifactId>
        <configuration>
          <!-- Otherwise a second build would shade the shaded jar. -->
          <forceCreation>true</forceCreation>
        </configuration>
        <executions>
          <execution>
            <!-- For the modules that share Netty and protobuf objects with the client. -->
            <id>unshaded</id>
            <goals>
              <goal>jar</goal>
            </goals>
            <configuration>
              <classifier>unshaded</classifier>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
