# Quoted ratings were drawn, but neither counted nor filtered

**Found by** an independent tester of the badge, a model. Ten reviews had one star in the list, and none in the
histogram.

**Cause.** The extension and the index had separate parsers.

**Fix.** The extension uses the library's parser, which Java's `ExportedRating` matches. Both allow only ASCII white
space and four wrappers, so that they can be equal. The origin uses it from log format 6, and
[reindexes](../names-in-format-6.md) stored reviews. A review's `text` of another type, which the extension dropped, is
shown as JSON.

**Cost.** Until the backfill reaches a large company, its filter is as before.

**Test.** As for [language codes](deprecated-language-code-splits-filter.md). `FilterTest`'s example of an unindexable
rating is now `"one"`.
