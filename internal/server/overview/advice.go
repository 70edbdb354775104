package overview

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize/english"

	"github.com/quarrystone/tamp/internal/core/catalog"
	"github.com/quarrystone/tamp/internal/core/placement"
	"github.com/quarrystone/tamp/internal/core/rules"
	"github.com/quarrystone/tamp/internal/core/table"
	tampv1 "github.com/quarrystone/tamp/proto/tamp/v1"
)

// shards words a list of shards: "shard 2", "shards 0, 1 and 4", or "9 shards".
func shards(ids []uint32) string {
	if len(ids) > 4 {
		return fmt.Sprint(len(ids), " shards")
	}
	words := make([]string, len(ids))
	for i, id := range ids {
		words[i] = fmt.Sprint(id)
	}
	return english.PluralWord(len(ids), "shard", "") + " " + english.WordSeries(words, "and")
}

// Two of unsound's answers, which its callers tell from the rest.
const (
	isRecovering = "is recovering"
	isBehind     = "is behind"
)

// The beginnings of some warnings, which a History looks for.
const noLeader, jobsAreReady, callsWait = "There is no leader", "Jobs of the format", "Reads and writes wait"

// unsound says why a member cannot be counted on for a shard, or returns "".
func (c *cluster) unsound(member uint64, leader *tampv1.ShardStatus) string {
	own := c.replica(member, leader.Shard)
	switch {
	case own == nil:
		return "is down"
	case own.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING:
		return isRecovering
	case statusOf(c.ClusterStatus, member).Unfit != "":
		return "is not ready"
	case member != leader.Leader && (own.Leader != leader.Leader || !slices.Contains(leader.KeepingUp, member)):
		return isBehind
	case slices.Contains(leader.Diverged, member):
		return "differs from the others"
	case own.Damaged:
		return "has a damaged disk"
	}
	return ""
}

// holders returns the member in each of a shard's seats. A move may be over before the placement says so.
func (c *cluster) holders(shard uint32) []uint64 {
	holders := c.Placement.Holders(shard)
	for i, seat := range c.Placement.Shards[shard].Voters() {
		if c.replica(seat.Holder, shard) != nil {
			holders[i] = seat.Holder
		}
	}
	return holders
}

// stopRisk allows a stop only if each of the member's shards keeps a majority that is sound now.
func (c *cluster) stopRisk(member uint64) string {
	var reasons []string
	affected := map[string][]uint32{}
	for id := range c.Genesis.Shards {
		if group := c.holders(id); slices.Contains(group, member) {
			if why := c.shardRisk(member, group, find(c.Shards, id)); why != "" {
				if affected[why] == nil {
					reasons = append(reasons, why)
				}
				affected[why] = append(affected[why], id)
			}
		}
	}
	for i, why := range reasons {
		reasons[i] = shards(affected[why]) + " " + why
	}
	return strings.Join(reasons, "; ")
}

func (c *cluster) shardRisk(member uint64, group []uint64, leader *tampv1.ShardStatus) string {
	if len(group) == 1 {
		return "would have no replica left"
	}
	if !leads(leader) {
		return "cannot be judged without a leader"
	}
	if c.Placement.Shards[leader.Shard].Growth() == tampv1.Growth_GROWTH_JOINT {
		return "must first finish gaining replicas"
	}
	var unsound []string
	var sound []uint64
	recovering := false
	for _, other := range group {
		switch why := c.unsound(other, leader); {
		case other == member:
		case why == "":
			sound = append(sound, other)
		default:
			unsound = append(unsound, c.Placement.Name(other)+" "+why)
			recovering = recovering || why == isRecovering
		}
	}
	switch {
	case len(sound) <= len(group)/2:
		return "would lose the majority, since " + english.WordSeries(unsound, "and")
	case recovering:
		return "would hold up a recovery, since " + english.WordSeries(unsound, "and")
	case !c.connected(sound, len(group)/2+1):
		return "would lose the majority, since the other members cannot all reach each other"
	}
	return c.writeRisk(member, sound, len(group)/2+1)
}

// writeRisk says why a majority that remains could not take writes or renew its store lease. It passes a stop that makes
// nothing worse, so that members can be restarted in turn to mend a trouble that all have.
func (c *cluster) writeRisk(member uint64, remaining []uint64, majority int) string {
	var short, cutOff []string
	for _, other := range remaining {
		status := statusOf(c.ClusterStatus, other)
		if resource := placement.ShortOf(status); resource != "" {
			short = append(short, c.Placement.Name(other)+" is short of "+resource)
		}
		if status.GetLacksStore() {
			cutOff = append(cutOff, c.Placement.Name(other))
		}
	}
	switch own := statusOf(c.ClusterStatus, member); {
	case own == nil:
	case len(cutOff) == len(remaining) && !own.GetLacksStore():
		return "would stop, since " + english.WordSeries(cutOff, "and") + " cannot use the store"
	case len(remaining)-len(short) == majority-1 && placement.ShortOf(own) == "":
		return "would refuse writes, since " + english.WordSeries(short, "and")
	}
	return ""
}

// connected reports whether so many of the members all reach each other.
func (c *cluster) connected(members []uint64, count int) bool {
	for i, first := range members {
		linked := slices.DeleteFunc(slices.Clone(members[i+1:]), func(other uint64) bool { return c.unlinked(first, other) || c.unlinked(other, first) })
		if c.connected(linked, count-1) {
			return true
		}
	}
	return count <= 0
}

// unlinked is cutOff for a decision, which cannot wait a second to be sure.
func (c *cluster) unlinked(from, to uint64) bool {
	return c.cutOff(from, to) || slices.Contains(statusOf(c.ClusterStatus, from).GetUnconnected(), to)
}

// cutOff reports whether a member has no connection to another that is up.
func (c *cluster) cutOff(from, to uint64) bool {
	return statusOf(c.ClusterStatus, to) != nil && slices.Contains(statusOf(c.ClusterStatus, from).GetUnreached(), to)
}

func (c *cluster) warn() {
	warn := func(format string, args ...any) { c.Warnings = append(c.Warnings, fmt.Sprintf(format, args...)) }
	var leaderless []uint32
	behind := map[uint64][]uint32{}
	for id := range c.Genesis.Shards {
		s := find(c.Shards, id)
		if !leads(s) {
			leaderless = append(leaderless, id)
			continue
		}
		for _, member := range c.holders(id) {
			if c.unsound(member, s) == isBehind {
				behind[member] = append(behind[member], id)
			}
		}
	}
	if len(leaderless) > 0 {
		warn(noLeader+" for %s. A majority of a shard's members must be up, connected and recovered.", shards(leaderless))
	}
	// An outage comes before the members' troubles, which mostly follow from it.
	ofChains := chainWarnings(c.Shards)
	if len(c.StoppedShards)+len(c.ReadOnlyShards) > 0 {
		c.Warnings, ofChains = append(c.Warnings, ofChains...), nil
	}
	for _, m := range c.Members {
		switch recovery := Recovery(m.Status); {
		case m.Status == nil:
			warn("%s is down: %s", m.Name, m.Error)
		case recovery != "":
			warn("%s %s.", m.Name, recovery)
		case m.Status.Unfit != "" && len(leaderless) == 0:
			warn("%s is not ready: %s.", m.Name, m.Status.Unfit)
		case len(behind[m.Id]) > 0:
			warn("%s is behind in %s.", m.Name, shards(behind[m.Id]))
		}
		var unreached []string
		for _, other := range c.Members {
			if c.cutOff(m.Id, other.Id) {
				unreached = append(unreached, other.Name)
			}
		}
		if len(unreached) > 0 {
			warn("%s is unable to reach %s. Its log has the cause.", m.Name, english.WordSeries(unreached, "and"))
		}
		c.Warnings = append(c.Warnings, damageWarnings(m)...)
		for _, warning := range m.Status.GetWarnings() {
			warn("%s %s.", m.Name, warning)
		}
	}
	c.Warnings = slices.Concat(c.Warnings, unreadableWarnings(c.Shards), c.mendWarnings(), linkWarnings(c.Balancer), c.clockWarnings(), c.zoneWarnings(), ofChains, garbageWarnings(c.Shards), salvageWarnings(c.Totals))
	for _, s := range c.Shards {
		for _, member := range s.Diverged {
			warn(`The replica of shard %d on %s differs from the others, so the shard deletes nothing. See "Replicas differ" in the runbook.`,
				s.Shard, c.Placement.Name(member))
		}
		if s.BackupFailure != "" {
			warn("The latest backup failed: %s.", s.BackupFailure)
		}
		if s.Throttled != "" {
			warn("Shard %d is slowing grants: %s.", s.Shard, s.Throttled)
		}
	}
	unserved := c.unservedFormats()
	for _, format := range unserved {
		if plain, packed := strings.CutSuffix(format, table.PacksCapability); !packed {
			warn(jobsAreReady+` %q are ready, and no worker can take them. Start "tamp worker", or see "tamp status --workers".`, format)
		} else if !slices.Contains(unserved, plain) {
			warn(jobsAreReady+` %q are ready in tables with packs, and no worker that reads packs can take them. Start this release's "tamp worker".`, plain)
		}
	}
	c.Warnings = append(c.Warnings, heldBackWarnings(c.HeldBackTables)...)
	if c.Balancer.Paused {
		warn(`The balancer is paused. "tamp balancer resume" starts it.`)
	}
	t := c.Totals
	if n := t.MergingPausedTables; n > 0 {
		warn(`Merging is paused: %s of %d. "tamp table list --paused" says which, and "tamp resume TABLE" starts it.`, english.Plural(int(n), "table", ""), t.Tables)
	}
	if n := t.DeletingPausedTables; n > 0 {
		warn(`Deleting is paused: %s of %d. "tamp table list --paused" says which, and "tamp resume TABLE --deleting" starts it.`, english.Plural(int(n), "table", ""), t.Tables)
	}
	if n := t.QuarantinedRuns; n > 0 {
		warn(`Quarantined for a bad file: %s. See "tamp jobs --failing".`, english.Plural(int(n), "run", ""))
	}
	if n := t.FailingJobs; n > 0 {
		warn(`Failing again and again: %s. See "tamp jobs --failing".`, english.Plural(int(n), "job", ""))
	}
	if n := t.StalledRetentions; n > 0 {
		warn(`Nothing expires in %s, because of a restore, an override, a long outage or a clock that has jumped. See "Retention has stalled" in the runbook.`,
			english.Plural(int(n), "table", ""))
	}
	if n := t.HeldFiles; n > 0 {
		warn(`Kept because the outputs that replaced them are missing, the store refuses to delete them, or a cluster of an earlier release may need them: %s. If "tamp verify" names a missing file, run "tamp table rebuild". See "Garbage is held" in the runbook.`,
			english.Plural(int(n), "file", ""))
	}
}

// Recovery completes a sentence about a node, or is empty if none of its replicas is recovering.
func Recovery(node *tampv1.NodeStatus) string {
	i := slices.IndexFunc(node.GetShards(), func(s *tampv1.ShardStatus) bool { return s.State == tampv1.ReplicaState_REPLICA_STATE_RECOVERING })
	if i < 0 {
		return ""
	}
	var missing []string
	for _, member := range node.Placement.GetMembers() {
		if slices.ContainsFunc(node.Shards, func(s *tampv1.ShardStatus) bool { return slices.Contains(s.WaitingFor, member.Id) }) {
			missing = append(missing, member.Name)
		}
	}
	text := isRecovering
	if len(missing) > 0 {
		text += ", and waits for " + english.WordSeries(missing, "and")
	}
	if s := node.Shards[i]; s.Recovery != "" {
		text += fmt.Sprintf(". Shard %d: %s", s.Shard, s.Recovery)
	}
	return text
}

// diagnose adds what the doors know to the leader's findings. It returns nil if there is no such table.
func (c *cluster) diagnose(table string) *tampv1.Diagnosis {
	id := rules.ShardOf(table, c.Genesis.Shards)
	leader := find(c.Shards, id)
	if !leads(leader) {
		return &tampv1.Diagnosis{Findings: []*tampv1.Finding{{
			Kind: tampv1.FindingKind_FINDING_KIND_NO_LEADER,
			Text: fmt.Sprintf("Its shard, %d, has no leader, so nothing can start or commit.", id),
		}}}
	}
	d := statusOf(c.ClusterStatus, leader.Leader).GetDetail().GetDiagnosis()
	// Its tables may be those of a history that another cluster has replaced.
	if why := whyStopped(leader); why != "" {
		return &tampv1.Diagnosis{Findings: []*tampv1.Finding{{
			Kind: tampv1.FindingKind_FINDING_KIND_NO_STORE,
			Text: fmt.Sprintf("Nothing can start or commit in its shard, %d. %s", id, sentence(why)),
		}}}
	}
	if d == nil {
		return &tampv1.Diagnosis{Findings: []*tampv1.Finding{{
			Kind: tampv1.FindingKind_FINDING_KIND_NO_ANSWER,
			Text: fmt.Sprintf("Its shard, %d, is led by %s, which did not describe the table in time. It may be busy, or new to the lead: ask again.", id, c.Placement.Member(leader.Leader).GetName()),
		}}}
	}
	if d.Table == nil {
		return nil
	}
	for _, f := range d.Findings {
		if f.Kind == tampv1.FindingKind_FINDING_KIND_READY {
			c.explainWait(f, d.Table)
		}
		if f.Kind == tampv1.FindingKind_FINDING_KIND_THROTTLED {
			f.Text = c.withSoundAdvice(f.Text, table, catalog.WorkKind(d.Table.GetSpec()))
		}
	}
	// Jobs that have been planned, such as copies out of packs, are not under way while no worker can take them.
	if d.Table.GetRunningJobs() == 0 && slices.ContainsFunc(d.Findings, func(f *tampv1.Finding) bool { return f.Kind == tampv1.FindingKind_FINDING_KIND_NO_WORKER }) {
		d.Findings = slices.DeleteFunc(d.Findings, func(f *tampv1.Finding) bool { return f.Kind == tampv1.FindingKind_FINDING_KIND_MERGING })
	}
	if why := leader.GetChain().GetWritesWait(); why != "" {
		d.Findings = append(d.Findings, &tampv1.Finding{Kind: tampv1.FindingKind_FINDING_KIND_THROTTLED, Text: sentence(why)})
	}
	explainDownsampling(d)
	explainSmallFiles(d)
	slices.SortStableFunc(d.Findings, func(a, b *tampv1.Finding) int { return cmp.Compare(a.Kind, b.Kind) })
	return d
}

// explainWait says why a job that is ready has no slot.
func (c *cluster) explainWait(f *tampv1.Finding, table *tampv1.Table) {
	format := cmp.Or(f.Capability, catalog.WorkKind(table.GetSpec()))
	var slots, idle uint32
	var blocked *tampv1.Worker
	for _, w := range c.workers {
		switch {
		case !asksFor(w, format, table.GetSpec().GetName()):
		case w.Blocked:
			blocked = w
		default:
			slots, idle = slots+w.Slots, idle+w.IdleSlots
		}
	}
	switch {
	case slots == 0 && blocked != nil:
		f.Kind = tampv1.FindingKind_FINDING_KIND_BUILD_BLOCKED
		f.Text = fmt.Sprintf(`A job is ready, but every worker for the format %q has a blocked build, such as %q. Deploy another, or use "tamp build unblock".`,
			format, blocked.Build)
	case slots == 0:
		f.Kind = tampv1.FindingKind_FINDING_KIND_NO_WORKER
		f.Text = fmt.Sprintf("A job is ready, but no worker is asking for the format %q in this table. Start one.", format)
	case idle > 0:
		f.Text = fmt.Sprintf("A job is ready, and has yet to start. Slots for the format %q: %d, of which %d are idle, so more of the same workers would not help. "+
			`If this lasts, those are held back after failures, or cannot take this job: see "tamp jobs --failing" and the workers' logs.`, format, slots, idle)
	default:
		f.Text = fmt.Sprintf("A job is ready, and waits its turn. Slots for the format %q: %d, of which 0 are idle. If this lasts, add workers.", format, slots)
	}
}

// withSoundAdvice takes the advice to add workers out of a leader's text, if a slot for the table is idle. A leader cannot
// know that, since idle slots wait at the doors. An empty format stands for any.
func (c *cluster) withSoundAdvice(text, table, format string) string {
	isIdle := func(w *tampv1.Worker) bool {
		return !w.Blocked && w.IdleSlots > 0 && (asksFor(w, format, table) || format == "" && strings.HasPrefix(table, w.Tables))
	}
	const advice = ": add workers"
	if at := strings.LastIndex(text, advice); at >= 0 && slices.ContainsFunc(c.workers, isIdle) {
		return text[:at] + text[at+len(advice):]
	}
	return text
}
