# N175: the links of the packaged changelog were dead

Found by an independent tester (a model).

**Symptom and cause.** `CHANGELOG.md` is installed beside the manual's pages, but its links start with `docs/`.

**Fix.** The build installs a copy without that prefix.

**Test.** `tests/packaging/test_package.py`. Its check fails on the unchanged file.
