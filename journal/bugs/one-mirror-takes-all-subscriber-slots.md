# One mirror took all 64 subscriber slots of another

- **Found by** an independent tester, a model.
- **Symptom.** A listed mirror polled with 64 different valid signatures, and displaced other subscribers.
- **Cause.** Subscribers, their allowances and long polls were keyed by id and signature.
- **Fix.** An authenticated subscriber is keyed by its id, on origin nodes too.
- **Cost.** One more cached credential check per download.
- **Test.** `SubscriberTableTest.allValidSignaturesOfAMirrorAreOneSubscriber`.
