<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.finchpost</groupId>
    <artifactId>finchpost</artifactId>
    <version>0.7.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>finchpost-harness</artifactId>
  <description>Local clusters, faulty mirrors, data and load generators.</description>

  <dependencies>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-client</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-mirror</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-origin</artifactId>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
