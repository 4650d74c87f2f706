# A cut-off origin node completed the key-epoch check

**Found by** an independent tester of the clients, a model.

**Symptom.** One of three origin nodes lost its Raft links before a recovery. After a completed check, 3 to 5 of 12 clients still returned forged answers.

**Cause.** Any authentic root of one origin node counted as a success. The client cannot judge its age, because the stolen key also signs the time.

**Fix.** A check needs the roots of a majority, which overlaps the one that committed the recovery. Otherwise it asks all nodes, and backs off.

**Cost.** Two requests per check instead of one, or three with five origin nodes.

**Test.** `key-epoch.test.ts`, "a check asks a majority of the origin nodes". `KeyEpochTest.checkAsksAMajorityOfTheOriginNodes` fails with a quorum of one.
