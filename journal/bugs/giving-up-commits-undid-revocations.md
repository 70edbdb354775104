# Giving up commits undid revocations and exports that the store still had

**Found by** a model, comparing the manual's promises. No recovery may undo a revocation or an export, yet the steps after `--give-up-commits` had the operator repeat them.

**How it showed.** After one damaged link, a restore brought back a credential that a later, sound link had revoked. An exported table took writes again.

**Cause.** Nothing read the links beyond a gap, since they cannot be replayed.

**Fix.** The recovery reads them, and applies just their revocations and exports of tables. It cannot tell a refused request from one that was carried out, and takes both.

**Cost.** Those links are read twice.

**Test.** `TestGivingUpCommitsKeepsTheRevocationsAndExportsThatCanStillBeRead`.

## What no design can keep

The revocation may be only in the damaged link, in a store that is lost, or in what a rollback took. The recovery then sees the same bytes as in a run with no revocation, where `--old-credentials keep` must keep that credential.
