# `replace-file` took a copy with equal keys in another order

**Found** by a model, by reading, and then shown on the real programs. An append-only table promises such rows in their order of arrival.

**Cause.** A digest is a sum, and so the same for any order.

**Fix.** A copy with other bytes, in which different rows share a key, needs `--yes`.

**Cost.** Such a copy is read once more.

**Test.** `cmd/tamp/testdata/replace-file-order.txtar`.
