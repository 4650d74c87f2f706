package com.finchpost.protocol.codec;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Primitives;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.exc.StreamReadException;
import tools.jackson.databind.exc.InvalidNullException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.UnrecognizedPropertyException;

/** Words Jackson's errors in terms of the JSON that the user wrote, without Java class names. */
final class JsonErrors {
    private static final int MAX_LISTED_NAMES = 32;

    /** Jackson's advice to programmers after a comment or a NaN. */
    private static final Pattern FEATURE_HINT =
            Pattern.compile("(: enable `| \\(not recognized as one since Feature ).*");

    private JsonErrors() {}

    static String describeError(JacksonException exception, byte[] json) {
        String path = exception.getPath().stream()
                .map(step ->
                        step.getPropertyName() == null ? "[" + step.getIndex() + "]" : "." + step.getPropertyName())
                .collect(Collectors.joining());
        return (path.isEmpty() ? "" : CharMatcher.is('.').trimLeadingFrom(path) + ": ")
                + describeCause(exception, json);
    }

    private static String describeCause(JacksonException exception, byte[] json) {
        if (exception.getCause() instanceof IllegalArgumentException invalid) {
            return String.valueOf(invalid.getMessage());
        }
        String message = exception.getOriginalMessage();
        return switch (exception) {
            case UnrecognizedPropertyException unknown ->
                "unknown member; expected one of " + unknown.getKnownPropertyIds();
            case InvalidNullException _ -> "must not be null";
            case MismatchedInputException _
            when message.startsWith("Missing required") ->
                "required member is missing; found " + listSiblingNames(exception, json);
            case MismatchedInputException _
            when message.startsWith("Trailing token") -> "unexpected text after the JSON value";
            case MismatchedInputException mismatch
            when mismatch.getTargetType() != null ->
                "expected " + describeType(Primitives.wrap(mismatch.getTargetType()));
            case StreamReadException _ ->
                "invalid JSON: " + FEATURE_HINT.matcher(message).replaceFirst("");
            default -> message;
        };
    }

    /** Jackson reports a missing member before an unknown one, so only this list shows a mistyped required name. */
    private static String listSiblingNames(JacksonException exception, byte[] json) {
        JsonPointer parent = JsonPointer.empty();
        for (JacksonException.Reference step :
                exception.getPath().subList(0, exception.getPath().size() - 1)) {
            parent = step.getPropertyName() == null
                    ? parent.appendIndex(step.getIndex())
                    : parent.appendProperty(step.getPropertyName());
        }
        // Streams up to the end of that object, which has already been parsed without a syntax error.
        List<String> names = new ArrayList<>();
        try (JsonParser parser = Json.MAPPER.createParser(json)) {
            while (parser.nextToken() != null
                    && !(parser.isExpectedStartObjectToken()
                            && parser.streamReadContext().pathAsPointer().equals(parent))) {
                // Skips the tokens before the object.
            }
            for (String name = parser.nextName();
                    name != null && names.size() < MAX_LISTED_NAMES;
                    name = parser.nextName()) {
                names.add(name);
                parser.nextToken();
                parser.skipChildren();
            }
        }
        return Json.encodeLine(names);
    }

    private static String describeType(Class<?> type) {
        if (type.isEnum()) {
            return "one of " + Arrays.toString(type.getEnumConstants()).toLowerCase(Locale.ROOT);
        }
        if (Number.class.isAssignableFrom(type)) {
            return type == Double.class ? "a number" : "an integer";
        }
        if (type.isArray() || Collection.class.isAssignableFrom(type)) {
            return "an array";
        }
        if (type == Boolean.class) {
            return "true or false";
        }
        return type == String.class ? "a string" : "an object";
    }
}
