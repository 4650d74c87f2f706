package com.finchpost.protocol.index;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Reads a rating that a database export has quoted, or wrapped in its type. Equals web/client/src/value-forms.ts. */
final class ExportedRating {
    private static final Pattern DECIMAL = Pattern.compile("[ \\t\\r\\n]*+[0-9]++(\\.[0-9]++)?[ \\t\\r\\n]*+");
    private static final Pattern WRAPPER_NAME = Pattern.compile("\\$number(Int|Long|Double|Decimal)|\\$date|N|S|BOOL"
            + "|(integer|double|string|boolean|timestamp)Value|int|long|float|double|string|boolean");
    private static final int MAX_WRAPPER_DEPTH = 4;

    private ExportedRating() {}

    /** Consumes the value at the current token of {@code parser}, and returns its number, or null if it has none. */
    static @Nullable Double readNumber(JsonParser parser) {
        return readNumber(parser, 0);
    }

    private static @Nullable Double readNumber(JsonParser parser, int depth) {
        JsonToken token = parser.currentToken();
        if (token.isNumeric()
                || (token == JsonToken.VALUE_STRING
                        && DECIMAL.matcher(parser.getString()).matches())) {
            return Double.valueOf(parser.getString());
        }
        if (token != JsonToken.START_OBJECT || depth == MAX_WRAPPER_DEPTH) {
            parser.skipChildren();
            return null;
        }
        String firstName = parser.nextName();
        boolean isWrapper = firstName != null && WRAPPER_NAME.matcher(firstName).matches();
        Double number = null;
        // A repeated member replaces the earlier one.
        for (String name = firstName; name != null; name = parser.nextName()) {
            isWrapper &= name.equals(firstName);
            parser.nextToken();
            number = readNumber(parser, depth + 1);
        }
        return isWrapper ? number : null;
    }
}
