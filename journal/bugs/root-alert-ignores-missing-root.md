# `MirrorRootOld` did not fire for a mirror without a root

- **Found by** a model, by reading the alert rules; `promtool` confirmed it.
- **Cause.** The age is then NaN, which is not above 60.
- **Fix.** The rule also matches NaN.
- **Cost.** It also fires for a new mirror that has no root after two evaluations.
- **Test.** "a mirror without any root fires until it has one" in `alerts.test.yml`.
