package com.finchpost.cli.mirror;

import java.net.URI;
import java.net.URISyntaxException;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a pasted base URL, whose scheme and host may have any letter case. */
public final class BaseUrlConverter implements ITypeConverter<URI> {
    private static final Pattern SYNTAX = Pattern.compile("(?i)(https?://[^/?#]+)(.*)");

    @Override
    public URI convert(String text) {
        String message = "'" + text + "' does not have the form https://HOST[:PORT]";
        Matcher matcher = SYNTAX.matcher(text.strip());
        if (!matcher.matches()) {
            throw new TypeConversionException(message);
        }
        try {
            return new URI(matcher.group(1).toLowerCase(Locale.ROOT) + matcher.group(2)).parseServerAuthority();
        } catch (URISyntaxException e) {
            throw new TypeConversionException(message + ": " + e.getReason());
        }
    }
}
