package com.finchpost.protocol.config;

/** A mirror's {@code operator} and {@code gateway_key} when {@code client.json} was exported. */
public record ConfiguredGateway(String operator, String key) {}
