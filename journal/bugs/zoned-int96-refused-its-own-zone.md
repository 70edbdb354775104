# A zoned INT96 column refused times in its own zone

**Found by** a model. `delete_rows` refused both such a time and one with no zone. No release had this.

**Cause.** Python judged the time by the plain type, which lacks the zone of INT96.

**Fix.** For INT96 it goes by the whole schema, at the cost of one more request.

**Test.** `test_a_zoned_int96_takes_a_time_in_its_zone`.
