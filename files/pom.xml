<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.finchpost</groupId>
    <artifactId>finchpost</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>finchpost-files</artifactId>
  <description>Durable file writes, JSON files and JSON Lines input.</description>

  <dependencies>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-protocol</artifactId>
    </dependency>
  </dependencies>
</project>
