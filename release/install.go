package main

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// vendorDir is where a project keeps the packages.
const vendorDir = "vendor/levada"

// otherManagers has the package manager that each lock file belongs to.
var otherManagers = map[string]string{"pnpm-lock.yaml": "pnpm", "yarn.lock": "yarn", "bun.lock": "bun", "bun.lockb": "bun"}

// install makes a project depend on every package as a file of its own, even on those that it may never use. So no
// later command, such as npm ci or npm install @levada/vue, asks a registry for a name that is not ours there.
func install(project, built string, everywhere bool) error {
	declared, err := readManifest(project)
	if err != nil {
		return fmt.Errorf("reading the package.json of %s: %w", project, err)
	}
	staging, err := os.MkdirTemp("", "levada-install-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	r, err := newRelease(staging)
	if err != nil {
		return err
	}
	r.vendored = true

	// A binary that the project has for somebody's other machine is built again, so that all are of one commit.
	wanted := []platform{thisPlatform}
	for _, p := range platforms {
		if p != thisPlatform && (everywhere || declared.section("optionalDependencies")[p.npmPackage()] != nil) {
			wanted = append(wanted, p)
		}
	}
	if err := r.build(wanted, built); err != nil {
		return err
	}
	if err := r.packCommand(); err != nil {
		return err
	}
	if err := r.packLibraries(); err != nil {
		return err
	}
	if err := r.vendor(project, declared); err != nil {
		return err
	}
	if err := runIn(project, managerOf(project), "install"); err != nil {
		return fmt.Errorf("%w: package.json has Levada, so mend the cause and run that command again", err)
	}
	fmt.Printf("Levada is installed. Commit %s with your package.json and lock file.\n", vendorDir)
	return nil
}

// vendor replaces the project's packages, and names them in its package.json.
func (r *release) vendor(project string, declared manifest) error {
	former, _ := os.ReadDir(filepath.Join(project, vendorDir))
	for _, entry := range former {
		if ours, _ := filepath.Match("levada-*.tgz", entry.Name()); ours {
			if err := os.Remove(filepath.Join(project, vendorDir, entry.Name())); err != nil {
				return err
			}
		}
	}
	if err := os.MkdirAll(filepath.Join(project, vendorDir), 0o755); err != nil {
		return err
	}
	edit := []string{"pkg", "set"}
	for _, name := range slices.Sorted(maps.Keys(r.packed)) {
		content, err := os.ReadFile(r.packed[name])
		if err != nil {
			return err
		}
		// Many commits have one version, and npm takes a file whose name it has seen from its cache.
		sum := sha256.Sum256(content)
		path := fmt.Sprintf("%s/%s-%x.tgz", vendorDir, strings.TrimSuffix(filepath.Base(r.packed[name]), ".tgz"), sum[:4])
		if err := os.WriteFile(filepath.Join(project, path), content, 0o644); err != nil {
			return err
		}
		section := "dependencies"
		if slices.ContainsFunc(r.binaries, func(b binary) bool { return b.npmPackage() == name }) {
			section = "optionalDependencies" // npm skips those for other platforms
		} else if declared.section("devDependencies")[name] != nil {
			section = "devDependencies"
		}
		edit = append(edit, fmt.Sprintf("%s[%s]=file:%s", section, name, path))
	}
	return runIn(project, "npm", edit...)
}

// needNothing keeps a package from bringing others: ours, which the project has as files, or a framework that the
// project does not use. Any version will do, or else a binding that nobody imports could stop the installation.
func (m manifest) needNothing() {
	delete(m, "optionalDependencies")
	peers, optional := m.section("peerDependencies"), manifest{}
	for name := range peers {
		peers[name], optional[name] = "*", manifest{"optional": true}
	}
	m["peerDependenciesMeta"] = optional
}

func (m manifest) section(name string) map[string]any {
	section, _ := m[name].(map[string]any)
	return section
}

// managerOf goes by the nearest lock file, which in a workspace is above the project.
func managerOf(project string) string {
	for dir := project; dir != filepath.Dir(dir); dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, "package-lock.json")); err == nil {
			break
		}
		for _, lock := range slices.Sorted(maps.Keys(otherManagers)) {
			if _, err := os.Stat(filepath.Join(dir, lock)); err == nil {
				return otherManagers[lock]
			}
		}
	}
	return "npm"
}

func runIn(dir, program string, args ...string) error {
	cmd := exec.Command(program, args...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = dir, os.Stdout, os.Stderr
	if err := cmd.Run(); err != nil {
		return fmt.Errorf("%s %s: %w", program, args[0], err)
	}
	return nil
}
