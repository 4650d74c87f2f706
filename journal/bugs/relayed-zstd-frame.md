# Honest mirrors relayed a peer's malformed zstd frame

- **Found by** an independent tester of mirrors, a model.
- **Symptom.** The TypeScript client rejected an honest mirror's answers as forged.
- **Cause.** The mirror verified a section's content, but kept the peer's compressed bytes. zstd-jni accepts frames that the WebAssembly decoder refuses.
- **Fix.** `Forwarder` and `Refresher` keep only the content, which is compressed again. The page file has format 2, so files with such frames are deleted. Time proofs were also relayed verbatim; like a root, one with appended signature lines is now refused.
- **Cost.** One more decompression and a compression per section that arrives whole. Every node starts with an empty page file once.
- **Test.** `ForwarderTest.zstdFrameOfAPeerIsNotRelayed`, `RefreshTest.zstdFrameOfABatchIsNotRelayed`, `DamagedFileTest.foreignFilesAndOtherFormatsAreDeleted`, `TimeRelayTest.timeProofWithAnAppendedSignatureIsNotRelayed`.
