# Changing a URL and back cleared a ban

- **Found by** a model that read the code. Only the test below has shown it.
- **Symptom.** A forger was asked again before its 10 minutes had passed.
- **Cause.** `PeerTable` dropped the health record of every unlisted URL.
- **Fix.** It keeps banned records. A new URL still starts with a new record.
- **Cost.** None.
- **Test.** `PeerTest.banOutlastsTheDirectoryEntry`.
