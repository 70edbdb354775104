// Package engines has Trino, pyiceberg, polars and iceberg-go, all unmodified, use "tamp iceberg" on a secured cluster.
// Run it with ".ci/run iceberg".
package engines
