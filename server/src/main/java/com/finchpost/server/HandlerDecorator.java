package com.finchpost.server;

/** Wraps the handler of each route when the route is added. The wrapper runs after admission control. */
@FunctionalInterface
public interface HandlerDecorator {
    HandlerDecorator NONE = (route, handler) -> handler;

    Handler decorate(Route route, Handler handler);
}
