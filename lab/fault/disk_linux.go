package fault

import (
	"fmt"
	"os"
	"os/exec"

	"golang.org/x/sys/unix"
)

// disk is a tmpfs, which is filled by making it as small as its files.
type disk struct{ dir string }

// inNamespace is set in the environment of a program that has been started again by getToMount.
const inNamespace = "LEVADA_LAB_IN_NAMESPACE"

// getToMount starts the program again in namespaces of its own, in which any user may mount a tmpfs. It returns only
// if that is not needed, or there is no unshare; the mount then says what is missing.
func getToMount() {
	unshare, err := exec.LookPath("unshare")
	program, programErr := os.Executable()
	if os.Geteuid() != 0 && os.Getenv(inNamespace) == "" && err == nil && programErr == nil {
		args := append([]string{unshare, "--map-current-user", "--mount", "--keep-caps", program}, os.Args[1:]...)
		_ = unix.Exec(unshare, args, append(os.Environ(), inNamespace+"=1"))
	}
}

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
