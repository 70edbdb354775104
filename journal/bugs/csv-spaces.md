# Spaces in CSV joined or dropped rows

**Found** by a model, in a test of the real programs. Under `key, value` the keys `" a"` and `"a"` became one, and a row of spaces was skipped.

**Cause.** The parser trims the first cell too, and spaces counted as empty.

**Fix.** A first cell keeps its spaces, but for an indent that the heading shares. A row of several cells with only spaces is refused. So is a key that is a JSON object of numbered rows, which is what pandas' default `to_json()` gives. Refusing every object, as was first done, broke keys that were meant so.

**Test.** `TestReadsRowsAsPeopleSaveThem`, `TestRefusesWhatItWouldHaveToGuess`.
