package timeline

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"runtime"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// These are the names of a sample's counts. Times are in seconds.
const (
	cpuBusy     = "busy"
	cpuKernel   = "kernel"
	cpuForDisk  = "iowait"
	cpuStolen   = "steal"
	sentMB      = "sent"
	diskReadMB  = "read"
	diskWriteMB = "written"
	diskBusy    = "disk"
	// programMark starts the name of a program's CPU time, such as "@tamp worker".
	programMark = "@"
)

// A sample has counts that only rise.
type sample struct {
	At     time.Time          `json:"at"`
	Cores  int                `json:"cores"`
	Counts map[string]float64 `json:"counts"`
}

// Watch runs "tamp-lab watch DIR", which samples this machine's use every second until it is interrupted. It needs Linux.
func Watch(ctx context.Context, args []string, _, _ io.Writer) error {
	if len(args) != 1 {
		return errors.New("watch takes one argument: this machine's folder")
	}
	if err := os.MkdirAll(args[0], 0o755); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(args[0], samplesFile))
	if err != nil {
		return err
	}
	defer file.Close()
	w := watcher{processes: map[process]float64{}, programs: map[string]float64{}}
	for tick := time.Tick(time.Second); ; {
		s, err := w.sample()
		if err != nil {
			return fmt.Errorf("sample this machine's use, which only Linux gives: %w", err)
		}
		if err := json.NewEncoder(file).Encode(s); err != nil || ctx.Err() != nil {
			return err
		}
		select {
		case <-tick:
		case <-ctx.Done():
		}
	}
}

// A watcher keeps the CPU time of programs whose processes have ended.
type watcher struct {
	processes map[process]float64
	programs  map[string]float64
}

// A process has its time of start, since ids are reused.
type process struct {
	id      int
	started uint64
}

func (w *watcher) sample() (sample, error) {
	s := sample{At: time.Now(), Cores: runtime.NumCPU(), Counts: map[string]float64{}}
	proc, procErr := procfs.NewDefaultFS()
	blocks, blocksErr := blockdevice.NewDefaultFS()
	if err := errors.Join(procErr, blocksErr); err != nil {
		return s, err
	}
	stat, statErr := proc.Stat()
	interfaces, netErr := proc.NetDev()
	disks, disksErr := blocks.ProcDiskstats()
	if err := errors.Join(statErr, netErr, disksErr, w.addPrograms(proc)); err != nil {
		return s, err
	}
	cpu := stat.CPUTotal
	s.Counts[cpuKernel] = cpu.System + cpu.IRQ + cpu.SoftIRQ
	s.Counts[cpuBusy], s.Counts[cpuForDisk], s.Counts[cpuStolen] = cpu.User+cpu.Nice+s.Counts[cpuKernel], cpu.Iowait, cpu.Steal
	// A tunnel's bytes pass through two interfaces, and a partition's through two devices. So the busiest is taken, and not the sum.
	raise := func(name string, count float64) { s.Counts[name] = max(s.Counts[name], count) }
	for name, line := range interfaces {
		if name != "lo" {
			raise(sentMB, float64(line.TxBytes)/1e6)
		}
	}
	const sectorBytes = 512
	for _, disk := range disks {
		raise(diskReadMB, float64(disk.ReadSectors*sectorBytes)/1e6)
		raise(diskWriteMB, float64(disk.WriteSectors*sectorBytes)/1e6)
		raise(diskBusy, float64(disk.IOsTotalTicks)/1e3)
	}
	for name, seconds := range w.programs {
		s.Counts[programMark+name] = seconds
	}
	for name, count := range s.Counts {
		s.Counts[name] = math.Round(count*100) / 100
	}
	return s, nil
}

var subcommand = regexp.MustCompile(`^[a-z][a-z0-9]*$`)

// addPrograms counts each process's CPU time under its program and subcommand, once the process has used a second.
func (w *watcher) addPrograms(proc procfs.FS) error {
	all, err := proc.AllProcs()
	for _, p := range all {
		stat, err := p.Stat()
		if err != nil || stat.CPUTime() < 1 { // An error means that the process has ended.
			continue
		}
		name := "kernel threads"
		if words, _ := p.CmdLine(); len(words) > 1 && subcommand.MatchString(words[1]) {
			name = stat.Comm + " " + words[1]
		} else if len(words) > 0 {
			name = stat.Comm
		}
		id := process{p.PID, stat.Starttime}
		w.programs[name] += stat.CPUTime() - w.processes[id]
		w.processes[id] = stat.CPUTime()
	}
	return err
}

// used returns how much each count of the machine rose during a span. Between two samples, a count is taken to rise evenly.
func (m *machine) used(span Span) map[string]float64 {
	used := map[string]float64{}
	for i := 1; i < len(m.samples); i++ {
		before, after := m.samples[i-1], m.samples[i]
		between := Span{before.At, after.At}
		if inside := between.overlap(span); inside > 0 {
			for name, count := range after.Counts {
				used[name] += (count - before.Counts[name]) * inside.Seconds() / between.seconds()
			}
		}
	}
	return used
}

func (m *machine) cores() float64 {
	if len(m.samples) == 0 {
		return 0
	}
	return float64(m.samples[0].Cores)
}
