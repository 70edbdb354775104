# Freezing the formats

**Partly overturned.** The rule of every field now covers only level 0, which is frozen: see [levels](levels.md). The samples stand.

Every release must open what earlier ones stored. A stored sample shows that only for what it happens to contain.

| What a sample must have | Found |
| --- | --- |
| Every kind of command. This was the first rule. | It passed while 49 fields and enum values of stored messages were in no sample, among them a credential's suspension. |
| Every field and enum value, read back from the stored samples | Chosen. Seven are left out, each with its reason. A new field fails the test until a sample has it. |
| The same bytes as today's code writes | Not tried: it would fail at every harmless change, and Pebble's files differ from run to run. |

The first sample was only a data folder and a backup. `tamp store` then shortened its objects' attributes, and no test would have noticed if old folders had stopped opening.
So the sample now has the store's folder, a manifest, data files and keys too. Renaming the checksum's attribute, as a planted bug, fails it.

- Git keeps no extended attributes, so they are in a file beside the folder.
- Certificates expire. The sample's are made and read under a fake clock in the year 2000, which also makes its private keys worthless.
- The records packed inside snapshots are no messages, so nothing checks that the script reaches every form of them.
- The sync marker is left out: its name has a version, and a node that finds none asks its peers.

Nothing had been released, so the first sample was written afresh. From the first release on, samples are only added.
