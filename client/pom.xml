<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.finchpost</groupId>
    <artifactId>finchpost</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>finchpost-client</artifactId>
  <description>Verified lookups, mirror selection and writes.</description>

  <dependencies>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-files</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-transport</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-protocol</artifactId>
      <type>test-jar</type>
    </dependency>
  </dependencies>
</project>
