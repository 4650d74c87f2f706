# A mistyped region spread to later volunteers

**This describes code in [`experiments/sign-up-and-home-connection`](../../experiments/sign-up-and-home-connection), which is not in the product.**

- **Found by** a model that tested sign-up on a local cluster.
- **Symptom.** After one mirror had joined with `--region eruope`, one of four later runs of `mirror join` printed "Nearest region: eruope". Each such mirror would have strengthened the region.
- **Cause.** The origin offered every region that an online mirror names. Also, the lower median let one mislabelled mirror speak for a region of two nodes.
- **Fix.** A region is offered if it is located, or has an origin node, a shield or three operators. The upper median decides.
- **Test.** `RegionSamplerTest`, `ConnectionTest.mislabelledNodeDoesNotOutvoteTheOnlyOtherNodeOfItsRegion`.
