# An HTTP/1.1 connection closed 10 s after its first response

- **Found by** an overload test that took over 10 s on a busy machine, and then lost its idle peer.
- **Symptom.** A connection whose only request was answered at once was closed after the request timeout, instead of after 10 idle minutes.
- **Cause.** Removing the protocol detector completes the first read a second time. A read without a decoded message counts as the start of a request head.
- **Fix.** The detector's signal is ignored.
- **Test.** `RequestLimitsTest.http1ConnectionOutlastsTheRequestTimeoutAfterItsFirstResponse`.
