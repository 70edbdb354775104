# Old nodes refused the new Python `replace`

**Found by** a model that ran the new package against a node of the second release.

**How it showed.** `BAD_REQUEST: unknown field "version"`.

**Cause.** The package always sent the field, and JSON with an unknown field is refused.

**Fix.** It sends the field once a status has shown level 2, which every member then knows. Level 1 makes no use of it.

**Rejected.** Sending the commit again without the field: after an unanswered try that would be another result under the same token.

**Cost.** One more call for a client's first `replace`, and for each at level 1.

**Test.** `test_a_member_of_level_1_is_sent_no_field_that_it_lacks`.
