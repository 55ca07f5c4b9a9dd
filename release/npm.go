package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// manifest is a package.json.
type manifest map[string]any

func readManifest(dir string) (m manifest, err error) {
	text, err := os.ReadFile(filepath.Join(dir, "package.json"))
	if err != nil {
		return nil, err
	}
	err = json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), &m) // npm allows a byte order mark
	return m, err
}

// packCommand makes the package levada, and one package for each binary. levada lists those as optional dependencies,
// of which npm installs only the one whose "os" and "cpu" fit. So nothing runs, or is fetched elsewhere, at install time.
func (r *release) packCommand() error {
	binaries := manifest{}
	for _, b := range r.binaries {
		name, about := b.npmPackage(), fmt.Sprintf("The levada command for %s on %s", b.os, b.cpu())
		binaries[name] = r.version
		err := r.pack(
			manifest{"name": name, "description": about, "os": []string{b.os}, "cpu": []string{b.cpu()}, "preferUnplugged": true},
			file{name: "levada", mode: 0o755, content: b.content},
			file{name: "README.md", mode: 0o644, content: []byte(about + ". Install `levada`, which brings it.\n")})
		if err != nil {
			return err
		}
	}
	const dir = "release/levada"
	m, err := readManifest(dir)
	if err != nil {
		return err
	}
	m["optionalDependencies"] = binaries
	files, err := readTree(dir)
	if err != nil {
		return err
	}
	return r.pack(m, files...)
}

// packLibraries packs each of the workspace's packages that is not private.
func (r *release) packLibraries() error {
	paths, _ := filepath.Glob("packages/*/package.json")
	for _, path := range paths {
		dir := filepath.Dir(path)
		m, err := readManifest(dir)
		if err != nil {
			return err
		}
		if m["private"] == true {
			continue
		}
		if m["version"] != r.version {
			return fmt.Errorf("%s has the version %v: give every package that of the client, %s", path, m["version"], r.version)
		}
		readme, err := os.ReadFile(filepath.Join(dir, "README.md"))
		if err != nil {
			return fmt.Errorf("%w: a package needs one, for its page on npm", err)
		}
		files, err := readTree(filepath.Join(dir, "dist"))
		if err != nil {
			return fmt.Errorf("%s has not been built (%w): run make release", dir, err)
		}
		for i := range files {
			files[i].name = "dist/" + files[i].name
		}
		if err := r.pack(m, append(files, file{name: "README.md", mode: 0o644, content: readme})...); err != nil {
			return err
		}
	}
	return nil
}

// pack has npm make a package of these files, the licence, and a manifest with the fields that all packages share.
func (r *release) pack(m manifest, files ...file) error {
	delete(m, "scripts")
	delete(m, "devDependencies")
	if r.vendored {
		m.needNothing()
	}
	maps.Copy(m, manifest{
		"version": r.version, "license": "Apache-2.0", "homepage": repository,
		"repository":    manifest{"type": "git", "url": "git+" + repository + ".git"},
		"publishConfig": manifest{"access": "public"},
	})
	text, _ := json.MarshalIndent(m, "", "  ") // it came out of JSON
	files = append(files, file{name: "package.json", mode: 0o644, content: text}, file{name: "LICENSE", mode: 0o644, content: r.license})

	staging, err := os.MkdirTemp("", "levada-package-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	for _, f := range files {
		path := filepath.Join(staging, f.name)
		if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
			return err
		}
		if err := os.WriteFile(path, f.content, f.mode); err != nil {
			return err
		}
	}
	npm := exec.Command("npm", "pack", "--pack-destination", filepath.Join(r.out, "npm"))
	npm.Dir = staging
	if said, err := npm.CombinedOutput(); err != nil {
		return fmt.Errorf("packing %s: %w\n%s", m["name"], err, said)
	}
	name := fmt.Sprint(m["name"])
	r.packed[name] = filepath.Join(r.out, "npm", strings.NewReplacer("@", "", "/", "-").Replace(name)+"-"+r.version+".tgz")
	return nil
}
