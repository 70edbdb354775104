# A listing that was cut short passed for whole over HTTP/1.0

**Found** by a model, which killed real nodes during listings behind nginx, whose default towards a node is HTTP/1.0.
Python's `snapshot()` gave 2,620 of 60,000 files and no error, and `curl --http1.0` ended with status 0.

**Cause.** Only HTTP/1.1's last chunk marked the end of a streamed answer. In HTTP/1.0 the end of the connection does, and a crash ends it too.

**Fix.** Over HTTP/1.0 a node gathers every answer and sends its `Content-Length`, which clients and proxies check by themselves.
Python also refuses a listing that reaches it with neither a length nor chunks, as from a proxy that takes the framing off.
A last line that says "end" was rejected: curl and existing programs would not look for it. So was refusing HTTP/1.0, which would stop programs that work.

**Cost.** Over HTTP/1.0 the first byte comes later, an answer is limited to 64 MiB, and a node holds at most 128 MiB of them.

**Tests.** `TestEveryAnswerOverHTTP10StatesItsLength`, `TestAnAnswerThatCannotBeHeldIsRefusedWhole`, and Python's `test_framing.py`.
