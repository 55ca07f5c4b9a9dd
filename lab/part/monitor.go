package part

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/levada-sync/levada/lab/measure"
)

var roleOfCommand = map[string]measure.Role{"serve": measure.Node, "tailer": measure.Tailer, "log": measure.Log}

// Watch tells each run's observer what this machine and Levada's processes on it use, until ctx ends. Any Postgres here is
// counted under the given role.
func Watch(ctx context.Context, observer, machine string, postgres measure.Role) {
	for measure.Sleep(ctx, 100*time.Millisecond) {
		if ctx, link, err := Join(ctx, observer, Monitor); err == nil {
			var meter measure.MachineMeter
			link.Report(ctx, func() []measure.Process { return discover(machine, postgres) },
				func(status *Status) { status.Machine = meter.Read(machine, link.Clock.Now()) })
		}
	}
}

func discover(machine string, postgres measure.Role) (found []measure.Process) {
	for _, pid := range measure.PIDs() {
		line, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid))
		args := strings.Split(string(line), "\x00")
		program := filepath.Base(args[0])
		p := measure.Process{PID: pid}
		switch {
		case len(args) < 2:
			continue
		case program == "postgres" && slices.Contains(args, "-D"):
			p.Role, p.Name = postgres, flagValue(args, "-D", pid)
		case strings.HasPrefix(program, "levada") && roleOfCommand[args[1]] != "":
			p.Role, p.Name = roleOfCommand[args[1]], flagValue(args, "--listen", pid)
		default:
			continue
		}
		p.Name = fmt.Sprintf("%s %s %s", machine, p.Role, p.Name)
		found = append(found, p)
	}
	return found
}

// flagValue falls back on the process's id, which names it only until it is restarted.
func flagValue(args []string, flag string, pid int) string {
	for i, arg := range args[:len(args)-1] {
		if arg == flag {
			return args[i+1]
		} else if value, ok := strings.CutPrefix(arg, flag+"="); ok {
			return value
		}
	}
	return fmt.Sprint(pid)
}

// Mark tells the observer that a fault begins now, and is undone after so long.
func Mark(ctx context.Context, observer string, fault Fault, lasts time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	ctx, link, err := Join(ctx, observer, Marker)
	if err != nil {
		return err
	}
	fault.From = link.Clock.Now()
	fault.To = fault.From.Add(lasts)
	err = link.Send(News{Fault: &fault})
	<-ctx.Done() // the observer hangs up once it has the mark
	return err
}
