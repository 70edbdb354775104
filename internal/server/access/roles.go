// Package access decides who may do what: it holds a node's keys, its copy of the cluster's
// credentials, and the one check that every call and page goes through.
package access

import (
	"context"
	"fmt"
	"strings"

	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// A rule is the set of roles that may do something, with its exceptions. Admins may do everything,
// so the zero rule, which is that of whatever is not listed, admits only them.
type rule uint16

const (
	admins   rule = 0
	writers  rule = 1 << tampv1.Role_ROLE_WRITER
	readers       = 1<<tampv1.Role_ROLE_READER | writers
	workers  rule = 1 << tampv1.Role_ROLE_WORKER
	everyone      = readers | workers

	// inOutage also admits by a list that cannot be confirmed. It is for what only shows the cluster's health.
	inOutage rule = 1 << 6
	// public needs no credential.
	public rule = 1 << 7
	// anyScope admits a credential that is limited to some tables to a page. For calls, confine decides.
	anyScope rule = 1 << 8
	// A call that only admins may make is logged as a change, unless it onlyReads. Any other is if it changes.
	onlyReads rule = 1 << 9
	changes   rule = 1 << 10
)

func (r rule) isLogged() bool { return r == admins || r&changes != 0 }

func (r rule) needsFreshList() bool { return r&inOutage == 0 }

// administers reports whether only admins may do it.
func (r rule) administers() bool { return r&everyone == 0 }

func (r rule) admits(role tampv1.Role) bool {
	return role == tampv1.Role_ROLE_ADMIN || r&(1<<role) != 0
}

// Renew, commit and release need not say which kind of lease: each works only for the credential that
// took the lease, whose role never changes.
const (
	mayIngest = writers
	mayPin    = readers
	mayPoll   = workers
	mayHold   = everyone
	mayCommit = writers | workers
)

var methodRules = map[string]rule{
	tampv1.Tamp_Session_FullMethodName:             everyone,
	tampv1.Tamp_Batch_FullMethodName:               everyone, // Each of its calls is checked, as in a session.
	tampv1.Tamp_BeginIngest_FullMethodName:         mayIngest,
	tampv1.Tamp_ClaimKey_FullMethodName:            mayIngest,
	tampv1.Tamp_Pin_FullMethodName:                 mayPin,
	tampv1.Tamp_BeginEdition_FullMethodName:        mayPin,
	tampv1.Tamp_Poll_FullMethodName:                mayPoll,
	tampv1.Tamp_CheckOutputs_FullMethodName:        mayPoll,
	tampv1.Tamp_Renew_FullMethodName:               mayHold,
	tampv1.Tamp_Commit_FullMethodName:              mayCommit,
	tampv1.Tamp_FindObject_FullMethodName:          mayCommit,
	tampv1.Tamp_Release_FullMethodName:             mayHold,
	tampv1.Tamp_ListFiles_FullMethodName:           readers,
	tampv1.Tamp_ListMany_FullMethodName:            readers,
	tampv1.Tamp_FollowTables_FullMethodName:        readers,
	tampv1.Tamp_GetTable_FullMethodName:            readers,
	tampv1.Tamp_ListTables_FullMethodName:          readers,
	tampv1.Tamp_ListOffsets_FullMethodName:         readers,
	tampv1.Tamp_ListJobs_FullMethodName:            readers,
	tampv1.Tamp_TraceFile_FullMethodName:           readers,
	tampv1.Tamp_FindUnknown_FullMethodName:         readers,
	tampv1.Tamp_Status_FullMethodName:              everyone | inOutage,
	tampv1.Tamp_Overview_FullMethodName:            readers | inOutage,
	tampv1.Tamp_CreateTable_FullMethodName:         admins,
	tampv1.Tamp_AlterTable_FullMethodName:          writers | changes, // The handler lets them only declare columns and report lost files.
	tampv1.Tamp_PruneFiles_FullMethodName:          readers,
	tampv1.Tamp_GetSchema_FullMethodName:           readers,
	tampv1.Tamp_DeclareSchema_FullMethodName:       readers | changes, // The handler lets them make only a dry run, and only admins drop columns.
	tampv1.Tamp_DeleteRows_FullMethodName:          admins,
	tampv1.Tamp_CancelDeletion_FullMethodName:      admins,
	tampv1.Tamp_ListDeletions_FullMethodName:       admins | onlyReads, // They name whom they have erased.
	tampv1.Tamp_TrustOffsets_FullMethodName:        admins,
	tampv1.Tamp_DropTable_FullMethodName:           admins,
	tampv1.Tamp_SubmitJob_FullMethodName:           writers | changes,
	tampv1.Tamp_ListUnneeded_FullMethodName:        readers,
	tampv1.Tamp_Import_FullMethodName:              admins,
	tampv1.Tamp_ReleaseUnneeded_FullMethodName:     admins,
	tampv1.Tamp_CancelJob_FullMethodName:           admins,
	tampv1.Tamp_CreateBackup_FullMethodName:        admins,
	tampv1.Tamp_ListHeldBackups_FullMethodName:     readers,
	tampv1.Tamp_KeepBackup_FullMethodName:          admins,
	tampv1.Tamp_DeleteBackup_FullMethodName:        admins,
	tampv1.Tamp_Init_FullMethodName:                admins,
	tampv1.Tamp_Configure_FullMethodName:           admins,
	tampv1.Tamp_FinishUpgrade_FullMethodName:       admins,
	tampv1.Tamp_AddNodes_FullMethodName:            admins,
	tampv1.Tamp_RemoveNodes_FullMethodName:         admins,
	tampv1.Tamp_ListAddresses_FullMethodName:       everyone | inOutage,
	tampv1.Tamp_Override_FullMethodName:            admins,
	tampv1.Tamp_Takeover_FullMethodName:            admins,
	tampv1.Tamp_CheckClone_FullMethodName:          admins | onlyReads,
	tampv1.Tamp_Salvage_FullMethodName:             admins,
	tampv1.Tamp_CountEarlierUploads_FullMethodName: admins, // It may remove them.
	tampv1.Tamp_CheckRestore_FullMethodName:        admins | onlyReads,
	tampv1.Tamp_CheckStore_FullMethodName:          admins | onlyReads,
	tampv1.Tamp_CreateCredential_FullMethodName:    admins,
	tampv1.Tamp_RevokeCredential_FullMethodName:    admins,
	tampv1.Tamp_ListCredentials_FullMethodName:     admins | onlyReads,
}

// pageRules go by the pattern that the node's own mux matches, so the two cannot read a path differently.
var pageRules = map[string]rule{
	"GET /healthz": public,
	readyPattern:   public,
	// The gateway turns these into gRPC calls, which are checked as such.
	callsPattern:   everyone | inOutage | anyScope,
	"GET /metrics": readers | inOutage,
	// The dashboard's files are the same for everyone. It asks for a credential, and then uses the API.
	"GET /{$}":              public,
	"GET /dashboard/{file}": public,
}

func ruleOfCall(call *tampv1.Call) rule {
	switch call.GetRequest().(type) {
	case *tampv1.Call_Commit:
		// Such a rebuild gives up rows as the removal of a file does, and may undo a deletion.
		if call.GetCommit().GetRebuild() == tampv1.Rebuild_REBUILD_INEXACT {
			return admins
		}
		return mayCommit
	case *tampv1.Call_Poll, *tampv1.Call_Decline:
		return mayPoll
	case *tampv1.Call_Renew, *tampv1.Call_Release:
		return mayHold
	case *tampv1.Call_BeginIngest, *tampv1.Call_TakeBlock:
		return mayIngest
	case *tampv1.Call_Pin:
		return mayPin
	}
	return admins
}

// Caller is the holder of a credential.
type Caller struct {
	Name string
	Role tampv1.Role
	// Owner marks the leases that it takes.
	Owner uint64
	// Tables is the prefix of the names of the tables that it is limited to, or "".
	Tables string
}

type callerKey struct{}

// CallerOf returns who made a request. Where nothing is checked, which is on a node without
// secrets and between members, it is an admin.
func CallerOf(ctx context.Context) Caller {
	if caller, ok := ctx.Value(callerKey{}).(Caller); ok {
		return caller
	}
	return Caller{Role: tampv1.Role_ROLE_ADMIN}
}

// Refusal returns nil if the caller may make this call of a session. It narrows a poll to the caller's tables.
func (c *Caller) Refusal(call *tampv1.Call) *tampv1.Refusal {
	if c.Role != tampv1.Role_ROLE_ADMIN {
		if refusal := c.refusal(ruleOfCall(call)); refusal != nil {
			return refusal
		}
	}
	return c.confineCall(call)
}

// RefusalUnlessAdmin is for a handler whose requests differ in what they need.
func (c *Caller) RefusalUnlessAdmin() *tampv1.Refusal { return c.refusal(admins) }

func (c *Caller) refusal(r rule) *tampv1.Refusal {
	if r.admits(c.Role) {
		return nil
	}
	var needed []string
	for role := tampv1.Role_ROLE_READER; role <= tampv1.Role_ROLE_ADMIN; role++ {
		if r.admits(role) {
			needed = append(needed, RoleName(role))
		}
	}
	return &tampv1.Refusal{
		Code:   tampv1.RefusalCode_REFUSAL_CODE_DENIED,
		Reason: fmt.Sprintf("the credential %q has the role %s, and this needs %s", c.Name, RoleName(c.Role), strings.Join(needed, " or ")),
	}
}

// RoleName returns the word for a role, such as "reader".
func RoleName(role tampv1.Role) string {
	return strings.ToLower(strings.TrimPrefix(role.String(), "ROLE_"))
}

// RefusalUnlessWriter returns nil if the caller may write to its tables.
func (c *Caller) RefusalUnlessWriter() *tampv1.Refusal { return c.refusal(writers) }
