# An offline mirror's reason was recorded once

- **Found by** a model that followed the installation guide, which enrols a mirror before its service starts.
- **Symptom.** `admin mirrors` said "connection refused" for ever, although the mirror then ran with an incomplete certificate chain. The volunteer saw no reason at all.
- **Cause.** The auditor committed a reason only at the third consecutive failure, and the directory publishes none.
- **Fix.** The auditor commits each changed reason of an offline mirror. A mirror that is not online repeats its accepted statement every 20 s, and reads the reason from a header
  of the response. A member in the directory was rejected, because every client would download it.
- **Cost.** A reason that differs at each audit, such as the age of a root, is logged each time, in at most one entry per audit round. A mirror that is not online sends three more requests a minute.
- **Test.** `VolunteerTest.operatorAndVolunteerSeeTheCurrentCauseOfFailedAudits`.
