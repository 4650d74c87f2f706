package com.finchpost.origin;

import com.finchpost.protocol.codec.Json;
import com.finchpost.protocol.company.CompanyRecord;
import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.Random;

/** Bit rot in a value that neither opening a store nor sealing a version reads. */
public final class StoreDamage {
    static final int RECORD_COUNT = 1000;

    private StoreDamage() {}

    /** Returns an import whose values make up the largest table file. */
    public static String createRecords() {
        Random random = new Random(1);
        StringBuilder lines = new StringBuilder();
        byte[] value = new byte[1000];
        for (int index = 0; index < RECORD_COUNT; index++) {
            random.nextBytes(value);
            lines.append(Json.encodeLine(new CompanyRecord(
                            "shop-" + index + ".example",
                            "review/1",
                            HexFormat.of().formatHex(value))))
                    .append('\n');
        }
        return lines.toString();
    }

    /** Flips a bit in the middle of the largest table file. */
    public static void flipBit(Path storeDirectory) throws IOException {
        Path table = MoreFiles.listFiles(storeDirectory).stream()
                .filter(file -> file.toString().endsWith(".sst"))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(table.toFile(), "rw")) {
            long offset = file.length() / 2;
            file.seek(offset);
            int original = file.read();
            file.seek(offset);
            file.write(original ^ 1);
        }
    }
}
