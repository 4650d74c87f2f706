package com.finchpost.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Maps method and path to handlers. Thread-safe: routes may be added while the server runs. */
public final class Router {
    /** A route, its decorated handler, and the still percent-encoded values of its {@code {name}} segments. */
    public record Match(Route route, HeadCheck headCheck, Handler handler, Map<String, String> pathParameters) {}

    /** Runs on the event loop before a body is read, so that a client without a credential cannot occupy memory. */
    @FunctionalInterface
    public interface HeadCheck {
        /** Returns null to accept the body. Otherwise throws an {@link HttpException}, or returns the pending refusal. */
        @Nullable
        CompletableFuture<Response> findRefusal(Request request);
    }

    private static final Splitter SEGMENTS = Splitter.on('/');

    private final HandlerDecorator decorator;
    private final Map<String, Map<String, Match>> matchesByPathAndMethod = new ConcurrentHashMap<>();
    private final List<Template> templates = new CopyOnWriteArrayList<>();

    private record Template(List<String> segments, Match match) {}

    public Router() {
        this(HandlerDecorator.NONE);
    }

    public Router(HandlerDecorator decorator) {
        this.decorator = decorator;
    }

    /** Adds a GET route, which also answers HEAD. */
    @CanIgnoreReturnValue
    public Router get(String path, TrafficClass trafficClass, Handler handler) {
        return add(new Route("GET", path, trafficClass, 0), handler);
    }

    @CanIgnoreReturnValue
    public Router post(String path, TrafficClass trafficClass, int maxBodyBytes, Handler handler) {
        return add(new Route("POST", path, trafficClass, maxBodyBytes), handler);
    }

    @CanIgnoreReturnValue
    public Router add(Route route, Handler handler) {
        return add(route, _ -> null, handler);
    }

    @CanIgnoreReturnValue
    public synchronized Router add(Route route, HeadCheck headCheck, Handler handler) {
        checkArgument(route.path().startsWith("/"), "path %s does not start with a slash", route.path());
        checkArgument(
                getRoutes().stream()
                        .noneMatch(other -> other.method().equals(route.method())
                                && other.path().equals(route.path())),
                "duplicate route %s %s",
                route.method(),
                route.path());
        Match match = new Match(route, headCheck, decorator.decorate(route, handler), Map.of());
        if (route.path().contains("{")) {
            templates.add(new Template(SEGMENTS.splitToList(route.path()), match));
        } else {
            matchesByPathAndMethod
                    .computeIfAbsent(route.path(), path -> new ConcurrentHashMap<>())
                    .put(route.method(), match);
        }
        return this;
    }

    /** Returns all routes, ordered by path and method. */
    public List<Route> getRoutes() {
        return Stream.concat(
                        matchesByPathAndMethod.values().stream().flatMap(matches -> matches.values().stream()),
                        templates.stream().map(Template::match))
                .map(Match::route)
                .sorted(Comparator.comparing(Route::path).thenComparing(Route::method))
                .toList();
    }

    /** Returns the route for a request. A literal path takes precedence over templates. A last {@code {name+}} matches the rest. */
    public @Nullable Match findRoute(String method, String path) {
        Match literal = matchesByPathAndMethod.getOrDefault(path, Map.of()).get(method);
        if (literal != null) {
            return literal;
        }
        List<String> segments = SEGMENTS.splitToList(path);
        for (Template template : templates) {
            Match match = template.match();
            Map<String, String> parameters =
                    match.route().method().equals(method) ? matchSegments(template.segments(), segments) : null;
            if (parameters != null) {
                return new Match(match.route(), match.headCheck(), match.handler(), parameters);
            }
        }
        return null;
    }

    /** Returns the methods that have a route for {@code path}. */
    public List<String> findMethods(String path) {
        return Stream.of("GET", "POST", "PUT", "PATCH", "DELETE")
                .filter(method -> findRoute(method, path) != null)
                .toList();
    }

    private static @Nullable Map<String, String> matchSegments(List<String> template, List<String> segments) {
        boolean isGreedy = template.getLast().endsWith("+}");
        if (isGreedy ? template.size() > segments.size() : template.size() != segments.size()) {
            return null;
        }
        Map<String, String> parameters = new HashMap<>();
        for (int index = 0; index < template.size(); index++) {
            String expected = template.get(index);
            String actual = isGreedy && index == template.size() - 1
                    ? String.join("/", segments.subList(index, segments.size()))
                    : segments.get(index);
            if (expected.startsWith("{") && !actual.isEmpty()) {
                parameters.put(expected.substring(1, expected.length() - 1), actual);
            } else if (!expected.equals(actual)) {
                return null;
            }
        }
        return parameters;
    }
}
