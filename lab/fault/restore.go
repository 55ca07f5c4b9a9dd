package fault

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"slices"
)

// restoreEverything takes a cold backup of Postgres and of all of Levada's disks, and puts it back some seconds later.
// Only the clients remember the commits in between. The checker stops at the first of those, so the run cannot pass.
func restoreEverything(ctx context.Context, s *Stage) error {
	all := slices.Concat(s.Logs, s.Tailers, s.Nodes)
	disks := []string{s.primary.DataDir()}
	for _, p := range slices.Concat(s.Logs, s.Nodes) {
		disks = append(disks, p.Data)
	}
	whileStopped := func(each func(disk string) error) (err error) {
		defer s.upset()()
		for _, p := range all {
			p.Pause()
		}
		for _, p := range all {
			p.Kill()
		}
		s.primary.Kill()
		for _, disk := range disks {
			err = errors.Join(err, each(disk))
		}
		return errors.Join(err, s.primary.Restart(ctx), s.startAll(ctx, all))
	}
	err := s.Injure(ctx, 0.1, "back up everything", droppedClients, func() error {
		return whileStopped(func(disk string) error { return exec.Command("cp", "-a", disk, disk+"-image").Run() })
	})
	if err != nil {
		return err
	}
	s.Hold(ctx, 0, 10)
	return s.Injure(ctx, 0, "restore everything", droppedClients, func() error {
		return whileStopped(func(disk string) error { return errors.Join(os.RemoveAll(disk), os.Rename(disk+"-image", disk)) })
	})
}
