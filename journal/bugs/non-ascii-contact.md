# A contact with an accent made `mirror join` fail

- **Found by** an independent tester of the HTTP server and the directory, a model.
- **Symptom.** The command exited with "note text must be printable ASCII".
- **Cause.** The statement was put into a signed note as unescaped JSON.
- **Fix.** Non-ASCII characters are escaped.
- **Cost.** None known.
- **Test.** `DirectoryTest.contactReachesTheOperatorButNotTheDirectory`, with a contact outside ASCII.
