# A UUID key missed its text in bytes

**Found by** a model. On a binary sort column of UUIDs' texts, `key=UUID` gave no rows.

**Cause.** `scalar_of` assumed the 16 bytes.

**Fix.** It is refused on a column of bytes of any length, as in a predicate. Callers pass `.bytes`.

**Test.** `test_a_uuid_is_no_key_for_bytes_of_any_length`.
