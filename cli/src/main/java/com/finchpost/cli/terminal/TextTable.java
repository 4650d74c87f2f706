package com.finchpost.cli.terminal;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Rows printed in aligned columns. */
public final class TextTable {
    private final List<List<String>> rows = new ArrayList<>();

    public TextTable(String... headings) {
        rows.add(List.of(headings));
    }

    public void addRow(Object... cells) {
        rows.add(Stream.of(cells)
                .map(cell ->
                        cell instanceof Enum<?> constant ? constant.name().toLowerCase(Locale.ROOT) : cell.toString())
                .toList());
    }

    public void printTo(PrintWriter output) {
        String format = IntStream.range(0, rows.getFirst().size())
                .mapToObj(column -> "%-"
                        + rows.stream()
                                .mapToInt(row -> row.get(column).length())
                                .max()
                                .orElseThrow() + "s")
                .collect(Collectors.joining("  "));
        rows.forEach(row -> output.println(format.formatted(row.toArray()).stripTrailing()));
    }
}
