package fault

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/levada-sync/levada/internal/dev/devcluster"
)

// copies returns how many a node has taken since it started.
func copies(ctx context.Context, node *devcluster.Process) int64 {
	return stat(ctx, "checkpoints_taken", node) + stat(ctx, "postgres_copies", node)
}

// eachFile passes over those that a running process removes meanwhile.
func eachFile(dir string, visit func(path string) error) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = visit(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func fingerprint(dir string) (sum uint64, err error) {
	err = eachFile(dir, func(path string) error {
		data, err := os.ReadFile(path)
		sum += xxhash.Sum64(data)
		return err
	})
	return sum, err
}

func imageOf(p *devcluster.Process) string { return p.Data + "-image" }

func takeImage(p *devcluster.Process) error {
	p.Pause()
	defer p.Resume()
	return os.CopyFS(imageOf(p), os.DirFS(p.Data))
}

// staleDisk starts a node on an earlier image of its disk, as after a restore of its machine.
func staleDisk(ctx context.Context, s *Stage) error {
	node := s.PickNode(ctx)
	image := imageOf(node)
	err := s.Injure(ctx, 0, "take an image of "+node.Name, nil, func() error { return takeImage(node) })
	if err != nil {
		return err
	}
	return s.Injure(ctx, 0.6, "start "+node.Name+" on its old image", droppedClients, func() error {
		node.Interrupt()
		now, err := fingerprint(node.Data)
		if then, thenErr := fingerprint(image); err != nil || thenErr != nil || now == then {
			return errors.Join(errors.New("the image is not known to be older than the disk"), err, thenErr)
		}
		return errors.Join(node.Wipe(), os.Rename(image, node.Data), revive(ctx, node))
	})
}

// corruptDisk flips bits in a stopped node's files and in a running one's, and cuts a running one's short.
func corruptDisk(ctx context.Context, s *Stage) error {
	flip := func(path string) error { return flipBits(path, s.random.Int64N(flipGap)) }
	halve := func(path string) error {
		info, err := os.Stat(path)
		if err != nil {
			return err
		}
		return os.Truncate(path, info.Size()/2)
	}
	for i, harm := range []struct {
		name    string
		stopped bool
		do      func(path string) error
	}{
		{"flip bits of stopped ", true, flip},
		{"flip bits of running ", false, flip},
		{"truncate running ", false, halve},
	} {
		at := 0.1 + 0.3*float64(i)
		if err := s.At(ctx, at); err != nil {
			return err
		}
		node := s.PickNode(ctx)
		err := s.Injure(ctx, at, harm.name+node.Name, droppedClients, func() error {
			before := copies(ctx, node)
			if harm.stopped {
				node.Kill()
				before = 0
			}
			err := eachFile(filepath.Join(node.Data, "copy"), harm.do)
			if harm.stopped {
				err = errors.Join(err, revive(ctx, node))
			}
			return errors.Join(err, until(ctx, "it had replaced its copy", func() bool {
				return !node.Running() || copies(ctx, node) > before && stat(ctx, "version", node) > 0
			}))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

const flipGap = 2000

func flipBits(path string, first int64) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer file.Close()
	for at, b := first, make([]byte, 1); ; at += flipGap {
		if _, err := file.ReadAt(b, at); err != nil {
			return nil // its end
		}
		b[0] ^= 1 << (at % 7)
		if _, err := file.WriteAt(b, at); err != nil {
			return err
		}
	}
}

// fullDisk leaves a node, and then a server of the log, without a free byte until it has failed to write for a while.
// Neither is restarted.
func fullDisk(ctx context.Context, s *Stage) error {
	for i, p := range append(s.Nodes[:1:1], s.Logs[:min(1, len(s.Logs))]...) {
		d, seen := s.disks[p], len(p.Output())
		err := s.Injure(ctx, 0.05+0.55*float64(i), "fill the disk of "+p.Name, nil, func() error {
			if err := d.fill(); err != nil {
				return err
			}
			err := until(ctx, "it had failed to write", func() bool {
				_ = d.fill() // again, since the process may have freed something
				return strings.Contains(p.Output()[seen:], "no space left")
			})
			s.Hold(ctx, 0.1, noticed)
			return errors.Join(err, d.free())
		})
		if err != nil {
			return err
		}
	}
	return nil
}
