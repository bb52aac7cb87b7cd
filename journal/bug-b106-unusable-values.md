# B106: accepted values that the server could not use

**Found by** an independent tester (a model), on real processes. A password file with `app: secret` passed `check-config`, and no text client could log in.
A `${NAME}` in Latin-1 became a tenant's name, and made `/metrics` invalid.

**Cause.** The file's password kept its leading space, which a text login drops. toml++ checks the file's UTF-8, but variables are expanded after that.

**Fix.** Spaces around the colon are ignored, as those around the line already were. A variable that is not UTF-8 is an error with its line.
Refusing the space was not chosen: the line is not ambiguous to a reader.

**Cost.** A binary client whose password really began with a space must now omit it. A path in another encoding can no longer come from a variable.

**Tests.** `CredentialsTest.SpacesAroundTheColonAreIgnored`, `ConfigTest.RejectsAVariableThatIsNotUtf8`.
The fuzzer required each credential to appear verbatim in the file. It now requires that of both parts, no leading space, and a round trip.
