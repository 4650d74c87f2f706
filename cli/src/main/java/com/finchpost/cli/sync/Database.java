package com.finchpost.cli.sync;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.net.URLDecoder;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;

/** One connection to PostgreSQL. Not thread-safe. */
final class Database implements AutoCloseable {
    private static final Pattern URL =
            Pattern.compile("(?:jdbc:)?postgres(?:ql)?://(?:([^:@/]*)(?::([^/]*))?@)?([^@/]*(?:/.*)?)");

    private static final int FETCH_ROW_COUNT = 500;

    /** The server releases the slot and the lock of a connector's dead host after 25 s. */
    private static final String SESSION_SETTINGS = """
            SET TimeZone = 'UTC'; SET row_security = off; SET statement_timeout = 0;
            SET idle_in_transaction_session_timeout = 0; SET idle_session_timeout = 0;
            SET tcp_keepalives_idle = 10; SET tcp_keepalives_interval = 5; SET tcp_keepalives_count = 3""";

    private final Connection connection;

    interface RowReader<T> {
        T readRow(ResultSet row) throws SQLException;
    }

    private Database(Connection connection) {
        this.connection = connection;
    }

    /** Returns a connection without auto-commit, on which each transaction reads one snapshot. */
    static Database connect(String url) throws SQLException {
        Database database = open(url, new Properties());
        database.connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        database.connection.setAutoCommit(false);
        return database;
    }

    static Database connectForReplication(String url) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("replication", "database");
        properties.setProperty("preferQueryMode", "simple");
        Database database = open(url, properties);
        // The stream is not read while a round waits for the origin.
        database.execute("SET wal_sender_timeout = 0");
        return database;
    }

    private static Database open(String url, Properties properties) throws SQLException {
        Matcher parts = URL.matcher(url.strip());
        checkArgument(parts.matches(), "database is not a URL of the form postgresql://USER:PASSWORD@HOST:PORT/NAME");
        if (parts.group(1) != null) {
            properties.setProperty("user", decodePercentEscapes(parts.group(1)));
        }
        if (parts.group(2) != null) {
            properties.setProperty("password", decodePercentEscapes(parts.group(2)));
        }
        properties.setProperty("ApplicationName", "finchpost sync");
        properties.setProperty("assumeMinServerVersion", "10");
        properties.setProperty("tcpKeepAlive", "true");
        properties.setProperty("loginTimeout", "20");
        Database database =
                new Database(requireNonNull(new Driver().connect("jdbc:postgresql://" + parts.group(3), properties)));
        try {
            int version = database.connection.getMetaData().getDatabaseMajorVersion();
            checkArgument(version >= 14, "the database runs PostgreSQL %s; expected 14 or later", version);
            database.execute(SESSION_SETTINGS);
            return database;
        } catch (SQLException | RuntimeException e) {
            database.close();
            throw e;
        }
    }

    /** The exception of {@link URLDecoder} would quote part of the password. */
    private static String decodePercentEscapes(String text) {
        return URLDecoder.decode(text.replace("+", "%2B").replaceAll("%(?!\\p{XDigit}{2})", "%25"), UTF_8);
    }

    static String quoteIdentifier(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    static String quoteLiteral(String text) {
        return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
    }

    /** Returns a parameter of the type {@code text[]}. */
    static <T> @Nullable String[] toTextArray(List<T> items, Function<T, @Nullable String> getter) {
        return items.stream().map(getter).toArray(String[]::new);
    }

    Connection getConnection() {
        return connection;
    }

    /** Returns the number of changed rows. */
    long execute(String sql, @Nullable Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepareStatement(sql, parameters)) {
            statement.execute();
            return statement.getLargeUpdateCount();
        }
    }

    <T> List<T> queryRows(String sql, RowReader<T> reader, @Nullable Object... parameters) throws SQLException {
        try (PreparedStatement statement = prepareStatement(sql, parameters);
                ResultSet rows = statement.executeQuery()) {
            List<T> results = new ArrayList<>();
            while (rows.next()) {
                results.add(reader.readRow(rows));
            }
            return results;
        }
    }

    List<String> queryTexts(String sql, @Nullable Object... parameters) throws SQLException {
        return queryRows(sql, row -> row.getString(1), parameters);
    }

    /** Returns rows that are fetched while they are read. Closing them closes their statement. */
    ResultSet openCursor(String sql) throws SQLException {
        PreparedStatement statement = prepareStatement(sql);
        statement.setFetchSize(FETCH_ROW_COUNT);
        statement.closeOnCompletion();
        return statement.executeQuery();
    }

    void commit() throws SQLException {
        connection.commit();
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }

    private PreparedStatement prepareStatement(String sql, @Nullable Object... parameters) throws SQLException {
        PreparedStatement statement = connection.prepareStatement(sql);
        for (int index = 0; index < parameters.length; index++) {
            statement.setObject(index + 1, parameters[index]);
        }
        return statement;
    }
}
