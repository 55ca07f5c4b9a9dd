package devcluster

import (
	"io"
	"os"
	"path/filepath"
	"testing"
)

func TestANodeThatStartsDuringApplyReadsAWholeConfiguration(t *testing.T) {
	const before, after = `{"tables": {"issue": {}}}`, `{}`
	c := &Cluster{ConfigFile: filepath.Join(t.TempDir(), "levada.json"), options: Options{Binary: "true"}}
	if err := c.Apply(t.Context(), []byte(before)); err != nil {
		t.Fatal(err)
	}
	opened, err := os.Open(c.ConfigFile)
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	if err := c.Apply(t.Context(), []byte(after)); err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(opened); err != nil || string(got) != before {
		t.Errorf("a node that had opened the file reads %q, %v; want %q", got, err, before)
	}
	if got, err := os.ReadFile(c.ConfigFile); err != nil || string(got) != after {
		t.Errorf("a node that starts later reads %q, %v; want %q", got, err, after)
	}
}
