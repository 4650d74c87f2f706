package com.finchpost.cli.mirror;

import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a size such as {@code 8GiB} or {@code 1.5 TB}. A unit is required, because {@code 8} is ambiguous. */
final class ByteCountConverter implements ITypeConverter<Long> {
    private static final Pattern SYNTAX = Pattern.compile("(\\d+(?:\\.\\d+)?) ?([kmgt])(i?)b?");

    @Override
    public Long convert(String text) {
        Matcher matcher = SYNTAX.matcher(text.strip().toLowerCase(Locale.ROOT));
        if (!matcher.matches()) {
            throw new TypeConversionException("'" + text + "' is not a size with a unit, such as 8GiB or 500GB");
        }
        double unitBytes = Math.pow(matcher.group(3).isEmpty() ? 1000 : 1024, "kmgt".indexOf(matcher.group(2)) + 1);
        return Math.round(Double.parseDouble(matcher.group(1)) * unitBytes);
    }
}
