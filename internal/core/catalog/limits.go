package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/quarrystone/tamp/internal/wire"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// The limits that docs/limits.md states.
const (
	// MaxShards is the most shards in a cluster.
	MaxShards = 1 << shardBits
	// MaxCommandBytes is the largest request that changes anything.
	MaxCommandBytes = 2 << 20
	// MaxJobPackedBytes is the most metadata in an ordinary job.
	MaxJobPackedBytes = 1 << 20

	shardBits         = 6
	maxTables         = 1_000_000 // In a shard.
	maxProducers      = 100_000   // In a table.
	maxRefusedResults = 64        // Under one ingest lease.
	maxLabelBytes     = 256
	maxReasonBytes    = 4096
	maxOptionsBytes   = 64 << 10
	maxRootBytes      = 128
	maxFileNameBytes  = 64
	maxPathBytes      = 1024
	maxKeyBytes       = 4096
	maxBlobBytes      = 4096
	maxCommitFiles    = 10_000
	maxFormats        = 32 // In a poll.
	maxShardFormats   = 256
	maxFanIn          = 100
	maxWeight         = 1000
	maxDeclinedPolls  = 100_000
	// Small enough that no sum over a job overflows.
	maxFileCount  = 1 << 44
	maxDrops      = 1 << 62
	maxDurationMs = 366 * 24 * 3_600_000
	minLeaseMs    = 100
)

// Check reports why a command may not enter the log. It needs no state, so any door can call it.
// It passes no result: one comes only from ResultOf, after CheckCommit.
func Check(cmd *wire.Command) error {
	if isTrial(cmd) {
		return nil
	}
	if err := cmp.Or(checkSize(cmd.SizeVT()), checkKnownFields(cmd)); err != nil {
		return err
	}
	switch op := cmd.GetOp().(type) {
	case *wire.Command_Claim:
		return checkPoll(op.Claim.GetPoll())
	case *wire.Command_Renew:
		return checkToken(op.Renew.GetToken())
	case *wire.Command_Release:
		return checkRelease(op.Release)
	case *wire.Command_BeginIngest:
		return CheckTableName(op.BeginIngest.GetTable())
	case *wire.Command_TakeBlock:
		return checkTakeBlock(op.TakeBlock)
	case *wire.Command_Pin:
		return CheckTableName(op.Pin.GetTable())
	case *wire.Command_Decline:
		return atMost("the number of declined polls", len(op.Decline.GetPolls()), maxDeclinedPolls)
	case *wire.Command_Stamp:
		return checkStampStep(op.Stamp)
	case *wire.Command_Backup:
		return checkBackupStep(op.Backup)
	case *wire.Command_Collected, *wire.Command_Divergence, *wire.Command_Place:
		return nil
	case *wire.Command_CreateCredential:
		return checkCredential(op.CreateCredential)
	case *wire.Command_CopyCredential:
		return checkCredential(op.CopyCredential)
	case *wire.Command_RevokeCredential:
		return checkCredentialName(op.RevokeCredential.GetName())
	case *wire.Command_CreateTable:
		return checkSpec(op.CreateTable.GetSpec())
	case *wire.Command_AlterTable:
		return checkAlter(op.AlterTable)
	case *wire.Command_DropTable:
		return CheckTableName(op.DropTable.GetTable())
	case *wire.Command_CancelJob:
		return CheckTableName(op.CancelJob.GetTable())
	case *wire.Command_Import:
		return checkImport(op.Import)
	case *wire.Command_ReservePaths, *wire.Command_ReleaseUnneeded:
		return nil
	case *wire.Command_SubmitJob:
		return checkSubmission(op.SubmitJob)
	case *wire.Command_CopyCluster:
		return checkCluster(op.CopyCluster)
	case *wire.Command_Configure:
		return CheckSettings(op.Configure.GetSettings())
	}
	return errors.New("the request is empty, or of a kind that this release does not know")
}

func checkSize(bytes int) error {
	if bytes > MaxCommandBytes {
		return fmt.Errorf("the request is %d bytes, and the limit is %d", bytes, MaxCommandBytes)
	}
	return nil
}

func atMost[N int | uint32 | uint64](what string, n, limit N) error {
	if n > limit {
		return fmt.Errorf("%s is %d, and the limit is %d", what, n, limit)
	}
	return nil
}

func checkText(what, s string, limit int) error {
	if len(s) > limit {
		return fmt.Errorf("%s is %d bytes long, and the limit is %d", what, len(s), limit)
	}
	if !utf8.ValidString(s) {
		return fmt.Errorf("%s is not UTF-8: %q", what, s)
	}
	return nil
}

// checkName accepts any short text that a person can read and type.
func checkName(what, s string) error {
	if err := checkText(what, s, maxLabelBytes); err != nil {
		return err
	}
	if s == "" {
		return fmt.Errorf("%s is empty", what)
	}
	if strings.ContainsFunc(s, unicode.IsControl) {
		return fmt.Errorf("%s has a control character: %q", what, s)
	}
	return nil
}

// CheckTableName reports why a table cannot have this name.
func CheckTableName(name string) error { return checkName("the table's name", name) }

func checkToken(token *tampv1.Token) error {
	if token == nil {
		return errors.New("the request has no token")
	}
	return nil
}

func checkPoll(req *tampv1.PollRequest) error {
	if len(req.GetFormats()) == 0 {
		return errors.New("the poll names no format")
	}
	err := cmp.Or(atMost("the number of formats", len(req.GetFormats()), maxFormats),
		checkText("the worker's name", req.GetWorker(), maxLabelBytes), checkText("the build", req.GetBuild(), maxLabelBytes),
		checkText("the prefix of tables", req.GetTables(), maxLabelBytes))
	for _, format := range req.GetFormats() {
		err = cmp.Or(err, checkName("a format", format))
	}
	return err
}

func checkRelease(req *tampv1.ReleaseRequest) error {
	if _, known := tampv1.ReleaseCause_name[int32(req.GetCause())]; !known {
		return fmt.Errorf("release cause %d is unknown", req.GetCause())
	}
	return cmp.Or(checkToken(req.GetToken()),
		checkText("the reason", req.GetReason(), maxReasonBytes), checkText("the bad path", req.GetBadPath(), maxPathBytes))
}

// CheckCommit is Check for a commit.
func CheckCommit(req *tampv1.CommitRequest) error {
	if err := checkSize(req.SizeVT()); err != nil {
		return err
	}
	if (req.GetProducer() == "") != (req.GetSequence() == 0) {
		return errors.New("a producer and a sequence, from 1, go together")
	}
	files := 0
	for _, run := range req.GetRuns() {
		if err := checkText("a partition", run.GetPartition(), maxLabelBytes); err != nil {
			return err
		}
		files += max(1, len(run.GetFiles()))
		for _, f := range run.GetFiles() {
			if err := checkFile(f); err != nil {
				return err
			}
		}
	}
	return cmp.Or(checkToken(req.GetToken()), checkReplacement(req),
		atMost("the number of files", files, maxCommitFiles),
		checkText("the path to replace", req.GetReplaces(), maxPathBytes),
		checkText("the producer", req.GetProducer(), maxLabelBytes),
		atMost("the count of dropped rows", max(req.GetDrops().GetOverwritten(), req.GetDrops().GetTombstones()), maxDrops))
}

func checkFile(f *tampv1.File) error {
	if err := checkText("a path", f.GetPath(), maxPathBytes); err != nil {
		return err
	}
	err := cmp.Or(
		atMost("a key's length", max(len(f.GetMinKey()), len(f.GetMaxKey())), maxKeyBytes),
		atMost("the blob's length", len(f.GetBlob()), maxBlobBytes),
		atMost("the size", f.GetBytes(), maxFileCount),
		atMost("the row count", f.GetRows(), maxFileCount))
	if err != nil {
		return fmt.Errorf("file %q: %w", f.GetPath(), err)
	}
	return nil
}

func checkSpec(spec *tampv1.TableSpec) error {
	if _, known := tampv1.MergeRule_name[int32(spec.GetMergeRule())]; !known {
		return fmt.Errorf("merge rule %d is unknown", spec.GetMergeRule())
	}
	return cmp.Or(CheckTableName(spec.GetName()), checkName("the format", spec.GetFormat()),
		checkText("the format's options", spec.GetFormatOptions(), maxOptionsBytes), checkPolicy(spec.GetPolicy()),
		checkText("the restoring producer", spec.GetRestoring(), maxLabelBytes))
}

func checkPolicy(p *tampv1.Policy) error {
	if p.GetFanIn() == 1 {
		return errors.New("the fan-in is 1, and a merge needs at least 2 runs")
	}
	return cmp.Or(atMost("the fan-in", p.GetFanIn(), maxFanIn), atMost("the weight", p.GetWeight(), maxWeight),
		atMost("the quiet time in ms", p.GetQuietMs(), maxDurationMs), atMost("the purge period in ms", p.GetPurgeMs(), maxDurationMs))
}

// CheckSettings reports why settings are not valid. Zero fields are.
func CheckSettings(s *tampv1.Settings) error {
	if lease := s.GetLeaseMs(); lease != 0 && lease < minLeaseMs {
		return fmt.Errorf("the lease is %d ms, and the least is %d", lease, minLeaseMs)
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
	longest := max(s.GetLeaseMs(), s.GetDeleteDelayMs(), s.GetVerdictMemoryMs(), s.GetNoProgressMs(), s.GetMaxPinMs())
	return cmp.Or(checkBlocked(s.GetBlocked()), atMost("a duration in ms", longest, maxDurationMs), checkText("the root", s.GetRoot(), maxRootBytes),
		checkText("the endpoint", store.GetEndpoint(), maxPathBytes),
		checkText("the encryption key", store.GetEncryptionKey(), maxPathBytes),
		checkText("the region", store.GetRegion(), maxLabelBytes), checkText("the bucket", store.GetBucket(), maxLabelBytes))
}
