package main

import (
	"bytes"
	"encoding/pem"
	"io"
	"os"
	"path/filepath"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const imageUser = 7700

// imageConfig is the same as the Dockerfile's.
var imageConfig = v1.Config{
	User:         "7700:7700",
	Env:          []string{"PATH=/usr/local/bin", "LEVADA_DATA=/var/lib/levada", "LEVADA_CONFIG=/etc/levada/levada.json"},
	Volumes:      map[string]struct{}{"/var/lib/levada": {}},
	ExposedPorts: map[string]struct{}{"7700/tcp": {}},
	Entrypoint:   []string{"levada"},
	Cmd:          []string{"serve"},
}

// writeImage writes an OCI archive with one image for each Linux binary. It has no base image, so nothing is fetched.
func (r *release) writeImage() error {
	var images []mutate.IndexAddendum
	for _, b := range r.binaries {
		if b.os != "linux" {
			continue
		}
		image, err := r.imageOf(b)
		if err != nil {
			return err
		}
		images = append(images, mutate.IndexAddendum{
			Add: image, Descriptor: v1.Descriptor{Platform: &v1.Platform{OS: b.os, Architecture: b.arch}},
		})
	}
	if len(images) == 0 {
		return nil
	}
	staging, err := os.MkdirTemp("", "levada-image-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(staging)
	folder, err := layout.Write(staging, empty.Index)
	if err != nil {
		return err
	}
	// Podman and skopeo take the image's name from the first annotation, and Docker from the second.
	err = folder.AppendIndex(mutate.AppendManifests(empty.Index, images...), layout.WithAnnotations(map[string]string{
		"org.opencontainers.image.ref.name": "levada:" + r.version, "io.containerd.image.name": "docker.io/library/levada:" + r.version,
	}))
	if err != nil {
		return err
	}
	files, err := readTree(staging)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(r.out, "levada-"+r.version+".oci.tar"), tarOf(files...), 0o644)
}

func (r *release) imageOf(b binary) (v1.Image, error) {
	var files []file
	for _, name := range []string{"etc/", "etc/levada/", "etc/ssl/", "etc/ssl/certs/", "usr/", "usr/local/", "usr/local/bin/", "var/", "var/lib/"} {
		files = append(files, file{name: name, mode: 0o755})
	}
	content := tarOf(append(files,
		file{name: "tmp/", mode: 0o1777},
		file{name: "var/lib/levada/", mode: 0o700, owner: imageUser},
		file{name: "etc/passwd", mode: 0o644, content: []byte("levada:x:7700:7700::/var/lib/levada:/sbin/nologin\n")},
		file{name: "etc/ssl/certs/ca-certificates.crt", mode: 0o644, content: rootCertificates()},
		file{name: "usr/local/bin/levada", mode: 0o755, content: b.content},
		file{name: "LICENSE", mode: 0o644, content: r.license},
	)...)
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(content)), nil },
		tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	config := imageConfig
	config.Labels = map[string]string{
		"org.opencontainers.image.source": repository, "org.opencontainers.image.version": r.version,
		"org.opencontainers.image.licenses": "Apache-2.0",
	}
	base := mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON)
	base, err = mutate.ConfigFile(base, &v1.ConfigFile{OS: b.os, Architecture: b.arch, Config: config, RootFS: v1.RootFS{Type: "layers"}})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(base, layer)
}

// rootCertificates returns Mozilla's authorities, which a node needs for a sign-in provider's keys and for Postgres over
// TLS. A PEM file cannot say that trust in an authority ends at some date, so such authorities are left out.
func rootCertificates() (text []byte) {
	for root := range bundle.Roots() {
		if root.Constraint == nil {
			text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	return text
}
