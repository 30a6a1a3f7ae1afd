<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0"
         xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.chainfs</groupId>
    <artifactId>chainfs-hadoop-applications</artifactId>
    <version>0.1.0</version>
  </parent>

  <artifactId>chainfs-hadoop-hbase</artifactId>
  <description>HBase keeps its write-ahead log and its tables on ChainFS.</description>

  <properties>
    <!-- Restores HBase's own versions, which the root POM would override. -->
    <netty.version>4.1.123.Final</netty.version>
    <protobuf.version>2.5.0</protobuf.version>
    <argLine>
      --add-opens=java.base/java.nio=ALL-UNNAMED
      --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED
      --add-opens=java.base/sun.nio.ch=ALL-UNNAMED
    </argLine>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.apache.hbase</groupId>
      <artifactId>hbase-server</artifactId>
      <version>2.6.4-hadoop3</version>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>org.codehaus.mojo</groupId>
        <artifactId>exec-maven-plugin</artifactId>
      </plugin>
    </plugins>
  </build>
</project>
