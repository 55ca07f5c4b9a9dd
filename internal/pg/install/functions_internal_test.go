package install

import (
	"cmp"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestEveryFunctionThatAHostMayRefuseIsTried(t *testing.T) {
	reachesOut := regexp.MustCompile(`\b(pg_\w*(?:wal|control|slot|logical|replicat|recovery|postmaster|_file|ls_|backup|xact_status|multixact|reload)\w*|pg_(?:cancel|terminate)_backend)\(`)
	err := filepath.WalkDir("../..", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || path == "../../dev" || path == "../../pg/harness" {
			return cmp.Or(err, fs.SkipDir)
		} else if extension := filepath.Ext(path); extension != ".go" && extension != ".sql" || strings.HasSuffix(path, "_test.go") {
			return nil
		}
		text, err := os.ReadFile(path)
		for _, call := range reachesOut.FindAllStringSubmatch(string(text), -1) {
			if !slices.ContainsFunc(hostFunctions, func(f hostFunction) bool { return f.name == call[1] }) {
				t.Errorf("%s calls %s: add it to hostFunctions", path, call[1])
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
