# A kept Iceberg property stopped every append

**Found by** a model that tested the unchanged programs.

**How it showed.** A table was created with `write.avro.compression-codec=zstd`. No engine could append, or change the property.

**Cause.** The catalog reads only deflated manifests, and kept the property all the same.

**Fix.** A creation is refused if it names a codec for manifests or data files that the catalog cannot read. A table that already has one no longer shows it, so engines use their default. `lz4` becomes `lz4_raw`, which pyiceberg means by it, so that Java writes that too.

**Cost.** None.

**Test.** `TestACodecThatTheCatalogCannotReadIsRefusedOrHidden`.
