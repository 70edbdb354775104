# The HTTP route of each call. They are kept out of the .proto files so that the public packages
# need neither the gateway nor Google's annotations.
type: google.api.Service
config_version: 3
http:
  rules:
    - {selector: tamp.v1.Tamp.BeginIngest, post: "/v1/tables/{table}/ingests"}
    - {selector: tamp.v1.Tamp.Pin, post: "/v1/tables/{table}/pins"}
    - {selector: tamp.v1.Tamp.BeginEdition, post: "/v1/tables/{table}/editions"}
    - {selector: tamp.v1.Tamp.ClaimKey, post: "/v1/tables/{table}/keys", body: "*"}
    - {selector: tamp.v1.Tamp.Poll, post: /v1/poll, body: "*"}
    - {selector: tamp.v1.Tamp.Renew, post: /v1/renew, body: "*"}
    - {selector: tamp.v1.Tamp.Commit, post: /v1/commit, body: "*"}
    - {selector: tamp.v1.Tamp.Release, post: /v1/release, body: "*"}
    - {selector: tamp.v1.Tamp.Batch, post: /v1/batch, body: "*"}
    - {selector: tamp.v1.Tamp.ListFiles, get: "/v1/tables/{table}/files", additional_bindings: [{post: "/v1/tables/{table}/files", body: "*"}]}
    - {selector: tamp.v1.Tamp.FollowTables, get: /v1/follow}
    - {selector: tamp.v1.Tamp.PruneFiles, post: "/v1/tables/{table}/prune", body: "*"}
    - {selector: tamp.v1.Tamp.GetTable, get: "/v1/tables/{table}"}
    - {selector: tamp.v1.Tamp.CreateTable, post: /v1/tables, body: spec}
    - {selector: tamp.v1.Tamp.AlterTable, patch: "/v1/tables/{table}", body: "*"}
    - {selector: tamp.v1.Tamp.GetSchema, get: "/v1/tables/{table}/schema"}
    - {selector: tamp.v1.Tamp.DeclareSchema, post: "/v1/tables/{table}/schema", body: "*"}
    - {selector: tamp.v1.Tamp.DropTable, delete: "/v1/tables/{table}"}
    - {selector: tamp.v1.Tamp.ListTables, get: /v1/tables}
    - {selector: tamp.v1.Tamp.ListOffsets, get: /v1/offsets}
    - {selector: tamp.v1.Tamp.ListJobs, get: /v1/jobs}
    - {selector: tamp.v1.Tamp.CancelJob, delete: "/v1/tables/{table}/jobs/{job}"}
    - {selector: tamp.v1.Tamp.DeleteRows, post: "/v1/tables/{table}/deletions", body: "*"}
    - {selector: tamp.v1.Tamp.ListDeletions, get: "/v1/tables/{table}/deletions"}
    - {selector: tamp.v1.Tamp.CancelDeletion, delete: "/v1/tables/{table}/deletions/{request}"}
    - {selector: tamp.v1.Tamp.SubmitJob, post: "/v1/tables/{table}/jobs", body: "*"}
    - {selector: tamp.v1.Tamp.Import, post: "/v1/tables/{table}/imports", body: "*"}
    - {selector: tamp.v1.Tamp.ListUnneeded, get: /v1/unneeded}
    - {selector: tamp.v1.Tamp.ReleaseUnneeded, post: /v1/unneeded/release, body: "*"}
    - {selector: tamp.v1.Tamp.CreateCredential, post: /v1/credentials, body: "*"}
    - {selector: tamp.v1.Tamp.RevokeCredential, delete: "/v1/credentials/{name}"}
    - {selector: tamp.v1.Tamp.ListCredentials, get: /v1/credentials}
    - {selector: tamp.v1.Tamp.CreateBackup, post: /v1/backups, body: "*"}
    - {selector: tamp.v1.Tamp.ListHeldBackups, get: /v1/backups/held}
    - {selector: tamp.v1.Tamp.KeepBackup, post: /v1/backups/uses, body: "*"}
    - {selector: tamp.v1.Tamp.DeleteBackup, delete: "/v1/backups/held/{id}"}
    - {selector: tamp.v1.Tamp.FindUnknown, post: /v1/unknown, body: "*"}
    - {selector: tamp.v1.Tamp.TraceFile, get: "/v1/tables/{table}/trace"}
    - {selector: tamp.v1.Tamp.FindObject, get: "/v1/tables/{table}/object"}
    - {selector: tamp.v1.Tamp.Init, post: /v1/init, body: "*"}
    - {selector: tamp.v1.Tamp.Configure, patch: /v1/settings, body: settings}
    - {selector: tamp.v1.Tamp.FinishUpgrade, post: /v1/upgrade/finish}
    - {selector: tamp.v1.Tamp.Override, post: /v1/override}
    - {selector: tamp.v1.Tamp.Takeover, post: /v1/takeover, body: "*"}
    - {selector: tamp.v1.Tamp.CheckRestore, post: /v1/restore/check, body: "*"}
    - {selector: tamp.v1.Tamp.CheckClone, post: /v1/clone/check, body: "*"}
    - {selector: tamp.v1.Tamp.Salvage, post: /v1/salvage, body: "*"}
    - {selector: tamp.v1.Tamp.CountEarlierUploads, post: /v1/salvage/uploads, body: "*"}
    - {selector: tamp.v1.Tamp.CheckStore, post: /v1/store/check, body: "*"}
    - {selector: tamp.v1.Tamp.AddNodes, post: /v1/nodes/add, body: "*"}
    - {selector: tamp.v1.Tamp.RemoveNodes, post: /v1/nodes/remove, body: "*"}
    - {selector: tamp.v1.Tamp.ListAddresses, get: /v1/addresses}
    - {selector: tamp.v1.Tamp.Status, get: /v1/status}
    - {selector: tamp.v1.Tamp.Overview, get: /v1/overview}
