# The Go client dropped parts of listings

**Found by** models, as testers of the Go client and of the core on real clusters. The last three cases came from reading.

**How it showed.** `ListParts` with `Since` left out 485 of 2,500 removals and returned nil. A `Follower` lost the producers' sequences and the store after its first listing.
A `Snapshot` dropped the sequences too, and with `Since` passed changes off as a whole version. Changes that broke off could go on as a whole listing.
An empty batch moved a sequence and not the version, so two listings of one version differed.

**Cause.** Each way of listing copied the fields that it knew of. `ListParts` counted only runs, so a part of spans alone looked empty.

**Fix.** `ListParts` counts spans as it does runs, and goes on only in a listing of the same kind and backup. A follower keeps the answer and replaces its runs.
A snapshot has the sequences, and refuses `Since`. From level 2 every change of a sequence, by a commit or an import, raises the version.

**Cost.** An empty numbered batch now wakes followers.

**Tests.** `TestEveryWayOfListingAgreesWithList`, which is seeded and breaks streams at random, and `TestChangesThatBreakOffDoNotGoOnAsAWholeListing`.
