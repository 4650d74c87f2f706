/**
 * An asynchronous HTTP client for untrusted servers, and the event loops and TLS settings that it shares with the server.
 *
 * <p>{@code NettyTransport} has one {@code ConnectionPool} per endpoint, confined to one event loop. The pool queues each
 * {@code Call} until a {@code ClientConnection} is available, and a {@code Connector} opens connections only to addresses
 * that the {@code AddressPolicy} allows. Every call has a deadline and a size cap, and its response can be charged to a
 * {@code MemoryAccount}.
 *
 * <p>On a long, lossy link one TCP connection is slow. So the server may split the response to a bulk request, and a
 * {@code BulkPool} fetches the parts over as many connections as its {@code ParallelismController} finds useful. The caller
 * sees one response.
 */
package com.finchpost.transport;
