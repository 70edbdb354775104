# An export that an override forgot freed its files when it went missing

A model found it, in a test of real processes.

Only other clusters' exported backups were watched, though one of the cluster's own may have no hold either. Those are now watched too. The cost: nothing is deleted while one is missing.

The test is `TestAnExportedBackupThatAnOverrideForgotHoldsItsFilesWhileItIsMissing`.
