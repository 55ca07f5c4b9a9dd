package fault

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// disk is a tmpfs, which is filled by making it as small as its files.
type disk struct{ dir string }

const roomy = "size=50%"

func (d *disk) mount() error { return unix.Mount("tmpfs", d.dir, "tmpfs", 0, roomy) }

func (d *disk) unmount() error { return unix.Unmount(d.dir, unix.MNT_DETACH) }

func (d *disk) free() error { return unix.Mount("", d.dir, "", unix.MS_REMOUNT, roomy) }

// fill tries again if a file grew between its two steps.
func (d *disk) fill() (err error) {
	for range 100 {
		var usage unix.Statfs_t
		if err = unix.Statfs(d.dir, &usage); err == nil {
			err = unix.Mount("", d.dir, "", unix.MS_REMOUNT, fmt.Sprint("nr_blocks=", max(1, usage.Blocks-usage.Bfree)))
		}
		if err != unix.EINVAL {
			break
		}
	}
	return err
}
