package remote

import (
	"fmt"

	"github.com/quarrystone/tamp/client"
	"github.com/quarrystone/tamp/internal/server/access"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// NeedWholeCluster denies a limited credential a command that the cluster cannot deny, since it works in the store or
// only shows what every client is told.
func NeedWholeCluster(node *tampv1.NodeStatus) error {
	if caller := node.GetCaller(); caller.GetTables() != "" {
		return denied("the credential %q is limited to tables whose names start with %q, and this needs one that has no such limit", caller.Name, caller.Tables)
	}
	return nil
}

// NeedAdmin comes before a command changes the cluster's backups in the store.
func NeedAdmin(caller *tampv1.Credential) error {
	if caller != nil && caller.Role != tampv1.Role_ROLE_ADMIN {
		return denied("the credential %q has the role %s, and this needs admin", caller.Name, access.RoleName(caller.Role))
	}
	return nil
}

func denied(format string, args ...any) error {
	return &client.RefusedError{Code: tampv1.RefusalCode_REFUSAL_CODE_DENIED, Reason: fmt.Sprintf(format, args...)}
}
