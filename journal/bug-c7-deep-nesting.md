# C7: deeply nested JSON or TOML overflowed the stack

Found by an independent tester (a model).

**Symptom.** A program at a stopped member's admin address answered with 200,000 nested arrays, and the server that fetched
`/v1/fleet` crashed. Any other JSON object there failed `status` and `top`. A reload crashed on a key of 200,000 parts on a line
that began with `#` inside a multi-line string.

**Cause.** nlohmann::json parses without recursion, but copies and compares with it. The check of TOML keys looked at each line
alone, and took that line for a comment. It also allowed 256 parts in each of 256 nested values.

**Fix.** `parse_json` refuses more than 32 levels, and reads the member list, the statuses, the commands, their replies and the
state files. A status must name the member that was asked. The TOML check now skips strings and comments as the parser does, and
allows 16 dots in a key; no valid file has more than two.

The parser's own callback reports the depth, but with a callback the library scans an array after each object in it, which is
quadratic.

**Test.** `test_another_program_at_a_stopped_members_address_is_ignored`, `StateFileTest.DeepNestingIsMalformed`,
`ConfigTest.CountsTheDotsOfKeysOnly`
