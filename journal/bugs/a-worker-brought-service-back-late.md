# A worker brought service back late

**Found by** a model that tested the unchanged programs.

**How it showed.** Nine members' requests to the store got no answer, and the lease had ended. A worker that had the store was started, and service returned after 7 to 12 s, where the runbook says 5.

**Cause.** A look picked its helpers once, and then hung for half a lease.

**Fix.** While a look hangs after one that nobody answered, it asks new helpers every 750 ms.

**Test.** `TestAWorkerThatStartsWhileLooksHangBringsReadsBackAtOnce`.

**Cost.** More requests to a store that is not answering anyone, only once a look has failed.
