# A scan printed a row that put refused

**Found by** a model that tested the unchanged programs.

**How it showed.** `scan --json | put` failed for a value of 45 MiB of zeros.

**Cause.** Control characters are UTF-8, and take six bytes each in JSON.

**Fix.** A value of over 1 MiB as text is printed in base64 if that is shorter.

**Cost.** None.

**Test.** `TestALongValueOfControlCharactersIsPrintedInBase64`.
