// Command release builds everything that a release publishes, and publishes nothing. README.md lists the files.
// With -into, it installs the npm packages in a project instead.
//
// Run it from the repository's root, after the TypeScript packages have been built: make release does both. The same
// commit and the same versions of Go and npm give the same bytes.
package main

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"crypto/sha256"
	"flag"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"time"
)

const repository = "https://github.com/levada-sync/levada"

// platform is a system and an architecture, by Go's names.
type platform struct{ os, arch string }

var platforms = []platform{{"linux", "amd64"}, {"linux", "arm64"}, {"darwin", "amd64"}, {"darwin", "arm64"}}

var thisPlatform = platform{runtime.GOOS, runtime.GOARCH}

// cpu is the architecture by npm's name.
func (p platform) cpu() string { return strings.ReplaceAll(p.arch, "amd64", "x64") }

func (p platform) npmPackage() string { return "@levada/cli-" + p.os + "-" + p.cpu() }

// binary is levada, built for one platform.
type binary struct {
	platform
	content []byte
}

// release is what all of its files share.
type release struct {
	out, version string
	license      []byte
	binaries     []binary

	// vendored is for packages that a project keeps as files. Those must not make npm ask a registry for one another.
	vendored bool
	packed   map[string]string // the file of each npm package so far, by the package's name
}

func main() {
	out := flag.String("out", "bin/release", "the `folder` to fill")
	built := flag.String("binary", "", "take this `file` as the binary for this platform, and leave out the others")
	// This saves building the packages; the gain was not measured. It is off because a release needs them, so turn it
	// on only in a test of the image. It has no journal entry.
	onlyImage := flag.Bool("only-image", false, "for tests: write only the container image")
	into := flag.String("into", "", "install the npm packages in the project in this `folder`")
	everywhere := flag.Bool("all-platforms", false, "with -into: build for every platform")
	flag.Parse()
	var err error
	if *into != "" {
		err = install(*into, *built, *everywhere)
	} else {
		err = run(*out, *built, *onlyImage)
	}
	if err != nil {
		log.SetFlags(0)
		log.Fatal("release: ", err)
	}
}

func newRelease(out string) (r *release, err error) {
	r = &release{packed: map[string]string{}}
	if r.out, err = filepath.Abs(out); err != nil {
		return nil, err
	}
	if err := os.MkdirAll(filepath.Join(r.out, "npm"), 0o755); err != nil {
		return nil, err
	}
	if r.license, err = os.ReadFile("LICENSE"); err != nil {
		return nil, err
	}
	client, err := readManifest("packages/client")
	r.version = fmt.Sprint(client["version"])
	return r, err
}

func run(out, built string, onlyImage bool) error {
	r, err := newRelease(out)
	if err != nil {
		return err
	}
	wanted := platforms
	if built != "" {
		wanted = []platform{thisPlatform}
	}
	if err := r.build(wanted, built); err != nil {
		return err
	}
	if onlyImage {
		return r.writeImage()
	}
	for _, step := range []func() error{r.writeArchives, r.packCommand, r.packLibraries, r.writeImage, r.writeChecksums} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// build compiles for each platform, but for this one if its binary is given.
func (r *release) build(wanted []platform, built string) error {
	compiled := filepath.Join(r.out, "levada")
	defer os.Remove(compiled)
	for _, p := range wanted {
		path := compiled
		if p == thisPlatform && built != "" {
			path = built
		} else if err := r.compile(p, path); err != nil {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		r.binaries = append(r.binaries, binary{p, content})
	}
	return nil
}

func (r *release) compile(p platform, path string) error {
	// The symbols stay, so that a profile of a node in production names its functions.
	cmd := exec.Command("go", "build", "-trimpath", "-o", path,
		"-ldflags", "-w -X github.com/levada-sync/levada/internal/ops/admin.release="+r.version, "./cmd/levada")
	cmd.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS="+p.os, "GOARCH="+p.arch)
	if said, err := cmd.CombinedOutput(); err != nil {
		return fmt.Errorf("building for %s/%s: %w\n%s", p.os, p.arch, err, said)
	}
	return nil
}

func (r *release) writeArchives() error {
	for _, b := range r.binaries {
		var archive bytes.Buffer
		zipper := gzip.NewWriter(&archive)
		// Writes to a buffer cannot fail.
		_, _ = zipper.Write(tarOf(file{name: "levada", mode: 0o755, content: b.content}, file{name: "LICENSE", mode: 0o644, content: r.license}))
		_ = zipper.Close()
		name := fmt.Sprintf("levada-%s-%s-%s.tar.gz", r.version, b.os, b.arch)
		if err := os.WriteFile(filepath.Join(r.out, name), archive.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (r *release) writeChecksums() error {
	const name = "SHA256SUMS"
	files, err := readTree(r.out)
	if err != nil {
		return err
	}
	var sums strings.Builder
	for _, f := range files {
		if f.name != name {
			fmt.Fprintf(&sums, "%x  %s\n", sha256.Sum256(f.content), f.name)
			fmt.Printf("%8.1f MB  %s\n", float64(len(f.content))/1e6, f.name)
		}
	}
	return os.WriteFile(filepath.Join(r.out, name), []byte(sums.String()), 0o644)
}

// file is a member of an archive. A folder's name ends with a slash.
type file struct {
	name    string
	mode    fs.FileMode
	owner   int
	content []byte
}

func tarOf(files ...file) []byte {
	var archive bytes.Buffer
	w := tar.NewWriter(&archive)
	for _, f := range files {
		header := &tar.Header{
			Name: f.name, Mode: int64(f.mode), Uid: f.owner, Gid: f.owner, Size: int64(len(f.content)), ModTime: time.Unix(0, 0),
		}
		// Writes to a buffer cannot fail.
		_ = w.WriteHeader(header)
		_, _ = w.Write(f.content)
	}
	_ = w.Close()
	return archive.Bytes()
}

// readTree returns the files in and below a folder, in the order of their names.
func readTree(root string) (files []file, err error) {
	tree := os.DirFS(root)
	err = fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(tree, name)
		files = append(files, file{name: name, mode: 0o644, content: content})
		return err
	})
	return files, err
}
