package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"testing"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/match"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/partial"
	"github.com/google/go-containerregistry/pkg/v1/validate"

	"github.com/levada-sync/levada/internal/dev/devcluster/clustertest"
	"github.com/levada-sync/levada/internal/dev/lacking"
)

// This is as near as a machine without Docker gets: a node that sees only the image's files, as the image's user.
func TestTheImageRunsANode(t *testing.T) {
	if os.Geteuid() != 0 {
		lacking.Skip(t, "only root can use chroot")
	}
	a, url := newCheckout(t), shopDatabase(t)
	a.env = append(a.env, "LEVADA_UPSTREAM="+url, "LEVADA_JWT_SECRET="+secret)
	a.run("levada init").want(0)
	a.edit("levada/rules.ts", "customer: {\n    read: false", "customer: {\n    read: true")
	a.run("levada declare").want(0)

	root, image := a.unpackImage()
	a.write(filepath.Join(root, "etc/levada/levada.json"), a.read("levada.json").text)
	node := exec.CommandContext(a.ctx(), "/usr/local/bin/"+image.Entrypoint[0], image.Cmd...)
	node.Dir, node.Env = "/", append(image.Env,
		"LEVADA_UPSTREAM="+url, "LEVADA_JWT_SECRET="+secret, "LEVADA_LISTEN="+a.listen, "LEVADA_ADMIN="+a.admin)
	var user syscall.Credential
	_, err := fmt.Sscanf(image.User, "%d:%d", &user.Uid, &user.Gid)
	a.must(err)
	node.SysProcAttr = &syscall.SysProcAttr{Chroot: filepath.Join(a.dir, root), Credential: &user}
	background(t, node)
	a.sees("customer", "Ada")
}

// unpackImage takes the image of make release, or without LEVADA_RELEASE one of the binary under test.
func (a *checkout) unpackImage() (root string, config v1.Config) {
	release := os.Getenv("LEVADA_RELEASE")
	if release == "" {
		release = filepath.Join(a.dir, "release")
		pack := exec.CommandContext(a.ctx(), "go", "run", "./release", "-binary", clustertest.Binary(a), "-out", release, "-only-image")
		pack.Dir = ".."
		if said, err := pack.CombinedOutput(); err != nil {
			a.Fatalf("%v: %s", err, said)
		}
	}
	a.run("mkdir layout root").want(0)
	a.run("tar -C layout -xf " + release + "/*.oci.tar").want(0)
	outer, err := layout.ImageIndexFromPath(filepath.Join(a.dir, "layout"))
	a.must(err)
	a.must(validate.Index(outer))
	indexes, err := partial.FindIndexes(outer, match.Name("levada:"+find(a.file("packages/client/package.json"), `"version": "(.+)"`)[0]))
	a.must(err)
	images, err := partial.FindImages(indexes[0], match.Platforms(v1.Platform{OS: "linux", Architecture: runtime.GOARCH}))
	a.must(err)
	unpack := a.command("tar -C root -x")
	unpack.Stdin = mutate.Extract(images[0])
	a.must(unpack.Run())
	file, err := images[0].ConfigFile()
	a.must(err)
	return "root", file.Config
}
