package com.finchpost.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.ConnectException;
import java.net.NoRouteToHostException;
import org.junit.jupiter.api.Test;

class ConnectFailureTest {
    @Test
    void failureWithoutAMessageIsNamedByItsType() {
        assertThat(Connector.describeCause(new IOException(new NoRouteToHostException())))
                .isEqualTo("NoRouteToHostException");
        assertThat(Connector.describeCause(new ConnectException("Connection refused")))
                .isEqualTo("Connection refused");
    }
}
