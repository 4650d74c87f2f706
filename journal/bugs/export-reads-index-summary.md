# An export reported a sound store as corrupt

- **Found by** a model, by reading the export's change for derived records. No release had it.
- **Symptom.** `export` and `diff` failed on every origin node, and each node that they asked marked its store as corrupt.
- **Trigger.** One company whose index summary and score each exceed 160 bytes: about 40 combinations of rating and language, and a score with a warning.
- **Cause.** The export skipped the derived leaves, and then read the remaining values with one seek, as if they were adjacent. A summary that is too long to be inlined
  is stored between the reviews and the score, so it was taken for the score.
- **Fix.** The leaves before and after the derived ones are read separately.
- **Test.** `FilterTest.exportReadsTheValuesOnBothSidesOfALargeSummary`.
