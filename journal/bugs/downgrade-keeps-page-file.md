# The documented downgrade left a mirror's page file

- **Found by** an independent tester of the operator's tools, a model.
- **Symptom.** After a return to 0.4.0, a removed review stayed in `data/pages` for ever.
- **Cause.** CHANGELOG.md named only `data/store`, and 0.4.0 does not know the page file.
- **Fix.** The step names `data/pages` too.
- **Cost.** None.
- **Test.** None in the project, since only the procedure changed.
