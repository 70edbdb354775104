# One client's released blocks stopped every table's ingests

**Found** by two models, each testing limits on real processes. Seconds of taking and releasing blocks left 700 MiB of verdicts, and all ingests stayed refused for memory.

**Cause.** Each unspent token leaves a verdict, and admission counted only tokens that were still unspent, and not those of blocks that waited for the log.
Verdicts are forgotten by shard time, which stood still once everything was refused.

**Fix.** The catalog counts, by owner, the pins and tokens that ended without a commit. An owner past its share gets no blocks, and no pins or ingests while memory runs short.
Admitted blocks count at once. A shard's time runs on while it has over 512 KiB of verdicts to forget. Nothing changes in how an entry is applied.

**Cost.** A writer that wastes half a million tokens of a shard begins its ingests with a call for up to 20 minutes. A shard logs five empty entries a second for a verdict memory after a burst.
The counts are not stored, so they start afresh when a snapshot is loaded.

**Tests.** `TestWhoeverWastesTokensIsTheOneRefused`, `TestBlocksThatWaitForTheLogCountAsUnspent`.
