package com.finchpost.harness.load;

import com.finchpost.client.selection.AttemptListener;
import com.finchpost.transport.ChannelCustomizer;
import java.io.IOException;

/** Creates clients whose attempts and connections can be observed. */
public interface ObservableClientFactory extends SimulatedClient.Factory {
    /** Creates a client that also reports its attempts to {@code listener}, and its connections to {@code observer}. */
    SimulatedClient createClient(
            int clientIndex, LoadRecorder recorder, AttemptListener listener, ChannelCustomizer observer)
            throws IOException;

    @Override
    default SimulatedClient createClient(int clientIndex, LoadRecorder recorder) throws IOException {
        return createClient(clientIndex, recorder, AttemptListener.NONE, ChannelCustomizer.NONE);
    }
}
