<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.finchpost</groupId>
    <artifactId>finchpost</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>finchpost-store</artifactId>
  <description>Versioned Merkle store and bulk import.</description>

  <dependencies>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-protocol</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-files</artifactId>
    </dependency>
    <dependency>
      <groupId>com.finchpost</groupId>
      <artifactId>finchpost-protocol</artifactId>
      <type>test-jar</type>
    </dependency>
    <dependency>
      <groupId>org.rocksdb</groupId>
      <artifactId>rocksdbjni</artifactId>
      <version>11.8.1</version>
    </dependency>
    <dependency>
      <groupId>org.slf4j</groupId>
      <artifactId>slf4j-api</artifactId>
    </dependency>
  </dependencies>
</project>
