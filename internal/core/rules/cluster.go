package rules

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// RootName is that of the credential which each node knows from its own files.
const RootName = "root"

const digestBytes = 32

const minShipEveryMs, maxShipEveryMs = 100, 60_000

const minStoreLeaseMs, maxStoreLeaseMs = 1000, 3_600_000

// Any less would move replicas at an ordinary restart.
const minMendAfterMs = 10_000

// CheckSettings reports why settings are not valid. Zero fields are.
func CheckSettings(s *tampv1.Settings) error {
	if lease := s.GetLeaseMs(); lease != 0 && lease < minLeaseMs {
		return fmt.Errorf("the lease is %d ms, and the least is %d", lease, minLeaseMs)
	}
	if every := s.GetShipEveryMs(); every != 0 && (every < minShipEveryMs || every > maxShipEveryMs) {
		return fmt.Errorf("the time between links is %d ms, and must be from %d to %d", every, minShipEveryMs, maxShipEveryMs)
	}
	if lease := s.GetStoreLeaseMs(); lease != 0 && (lease < minStoreLeaseMs || lease > maxStoreLeaseMs) {
		return fmt.Errorf("the store lease is %d ms, and must be from %d to %d, or off", lease, minStoreLeaseMs, maxStoreLeaseMs)
	}
	if after := s.GetMendAfterMs(); after != 0 && after < minMendAfterMs {
		return fmt.Errorf("the time before a dead member's replicas move is %d ms, and must be at least %d, or off", after, minMendAfterMs)
	}
	if root := s.GetRoot(); root != "" {
		for part := range strings.SplitSeq(root, "/") {
			if !validName(part) || strings.HasPrefix(part, ".") {
				return fmt.Errorf("the root %q must be names of letters, digits, '.', '_' and '-', joined by '/', none starting with '.'", root)
			}
		}
	}
	if err := checkBackupSettings(s); err != nil {
		return err
	}
	store := s.GetStore()
	if endpoint := store.GetEndpoint(); endpoint != "" {
		u, err := url.Parse(endpoint)
		if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || u.User != nil {
			return errors.New("the store's endpoint must be an http or https URL without credentials, such as https://s3.example.com")
		}
	}
	longest := max(s.GetLeaseMs(), s.GetDeleteDelayMs(), s.GetVerdictMemoryMs(), s.GetNoProgressMs(), s.GetMaxPinMs(), s.GetMendAfterMs())
	return cmp.Or(checkBlocked(s.GetBlocked()), atMost("a duration in ms", longest, maxDurationMs), checkText("the root", s.GetRoot(), maxRootBytes),
		checkText("the endpoint", store.GetEndpoint(), maxPathBytes),
		checkText("the encryption key", store.GetEncryptionKey(), maxPathBytes),
		checkText("the region", store.GetRegion(), maxLabelBytes), checkText("the bucket", store.GetBucket(), maxLabelBytes))
}

// CheckStoreLeaseConsent refuses settings that turn the store lease off, unless their caller accepts what may follow.
func CheckStoreLeaseConsent(s *tampv1.Settings, acceptsDataLoss bool) error {
	if s == nil || s.StoreLeaseMs == nil || s.GetStoreLeaseMs() != 0 || acceptsDataLoss {
		return nil
	}
	return errors.New("without the store lease, a cluster that is cut off from its store goes on beside its successor: it lists old rows, " +
		"and acknowledges writes that are then lost. If you are sure that no other copy of the cluster will run, add --accept-data-loss")
}

func checkBlocked(blocked *tampv1.BuildList) error {
	err := atMost("the number of blocked builds", uint64(len(blocked.GetBuilds())), maxBlockedBuilds)
	for _, build := range blocked.GetBuilds() {
		if build == "" {
			return errors.New("a blocked build has no name")
		}
		err = cmp.Or(err, checkText("a blocked build", build, maxLabelBytes))
	}
	return err
}

func checkBackupSettings(s *tampv1.Settings) error {
	if every := s.GetBackupEveryMs(); every != 0 && every < minBackupEveryMs {
		return fmt.Errorf("the time between backups is %d ms, and the least is %d", every, minBackupEveryMs)
	}
	return cmp.Or(atMost("the time between backups in ms", s.GetBackupEveryMs(), maxDurationMs),
		atMost("the number of backups kept", s.GetBackupsKept(), MaxBackupsKept))
}

// CheckBackupStep checks a step of the keeper of backups.
func CheckBackupStep(step *wire.BackupStep) error {
	if _, known := wire.BackupStep_Kind_name[int32(step.GetKind())]; !known || step.GetKind() == wire.BackupStep_KIND_UNSPECIFIED {
		return fmt.Errorf("backup step %d is unknown", step.GetKind())
	}
	if step.GetKind() == wire.BackupStep_KIND_BEGIN && (step.GetRequest() == 0 || step.GetWallMs() <= 0) {
		return errors.New("a backup needs a request number, and a clock that is set")
	}
	for _, table := range step.GetUses().GetCopies() {
		if err := CheckTableName(table); err != nil {
			return err
		}
	}
	return checkText("the reason", step.GetReason(), maxReasonBytes)
}

// CheckChainStep checks a step of the shipper.
func CheckChainStep(step *wire.ChainStep) error {
	if step.GetStep() == nil {
		return errors.New("the step of the chain is of no known kind")
	}
	return checkText("a rival's name", step.GetLost().GetWriter(), maxReasonBytes)
}

// CheckCluster checks a copy of the cluster record.
func CheckCluster(record *wire.ClusterRecord) error {
	if record.GetLevel() > wire.Level {
		return fmt.Errorf("the cluster is at level %d, and this node knows only level %d: upgrade it", record.GetLevel(), wire.Level)
	}
	return CheckSettings(record.GetSettings())
}

// A credentialSpec is a request for a credential, or a copy of one.
type credentialSpec interface {
	GetName() string
	GetRole() tampv1.Role
	GetDigest() []byte
	GetTables() string
}

// CheckRevocation checks a request to revoke a credential.
func CheckRevocation(req *tampv1.RevokeCredentialRequest) error {
	return checkCredentialName(req.GetName())
}

// CheckCredential checks a request for a credential, or a copy of one.
func CheckCredential[R credentialSpec](req R) error {
	switch _, known := tampv1.Role_name[int32(req.GetRole())]; {
	case !known || req.GetRole() == tampv1.Role_ROLE_UNSPECIFIED:
		return errors.New("a credential needs a role: reader, writer, worker or admin")
	case len(req.GetDigest()) != digestBytes:
		return fmt.Errorf("the digest must be the %d bytes of the secret's SHA-256", digestBytes)
	}
	return cmp.Or(checkCredentialName(req.GetName()), checkText("the prefix of tables", req.GetTables(), maxLabelBytes))
}

func checkCredentialName(name string) error {
	switch {
	case name == RootName:
		return errors.New("the root credential is set by each node's root.sha256; to replace it, see docs/security.md")
	case !validName(name):
		return fmt.Errorf("a credential's name must be 1 to %d letters, digits, '.', '_' or '-'", maxFileNameBytes)
	}
	return nil
}
