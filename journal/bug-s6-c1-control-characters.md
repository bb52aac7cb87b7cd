# S6: U+009B in a name reached the terminal

Found by an independent tester (a model).

**Symptom.** `memtide status` printed a tenant name with the control character CSI as it was.

**Cause.** `escape_control_characters` knew only the ASCII controls. The configuration reader uses it to find control characters,
so it accepted the name too.

**Fix.** The function also escapes U+0080 to U+009F. That refuses such a name in the configuration, and escapes one from an older
peer.

**Test.** `ConfigTest`, the case `a\u009b2J` among the errors with a line and a cause
