package internal

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"testing"
)

var (
	// A stored format's version is a constant with one of these names, or ends the line that its file begins with.
	declaredFormat = regexp.MustCompile(`(?m)\b(?:InstallVersion|\w*(?i:format)(?:Version)?|\w*Magic) += (?:"levada [a-z ]+)?(\d+)(?:\\n")?;?(?: +//.*)?$`)
	listedFormat   = regexp.MustCompile(`\| \[(\d+)\]\((\S+)\) \|`)
	sourceFile     = regexp.MustCompile(`\.go$|^\.\./packages/[^/]+/src/`)
	notOurs        = regexp.MustCompile(`_test\.go$|/pg/cell/binary\.go$`) // which reads Postgres's jsonb
)

func TestThePageOnUpgradesListsEveryStoredFormat(t *testing.T) {
	declared, listed := map[string]string{}, map[string]string{} // versions, by file
	for _, folder := range []string{"../internal", "../client", "../packages"} {
		err := filepath.WalkDir(folder, func(path string, entry fs.DirEntry, err error) error {
			if filepath.Base(path) == "node_modules" || path == "../packages/solid/scratch" { // other tests write there
				return fs.SkipDir
			}
			if err != nil || entry.IsDir() || !sourceFile.MatchString(path) || notOurs.MatchString(path) {
				return err
			}
			source, err := os.ReadFile(path)
			if match := declaredFormat.FindSubmatch(source); match != nil {
				declared[path] = string(match[1])
			}
			return err
		})
		if err != nil {
			t.Fatal(err)
		}
	}
	page, err := os.ReadFile("../docs/upgrading.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, match := range listedFormat.FindAllStringSubmatch(string(page), -1) {
		listed[match[2]] = match[1]
	}
	if !maps.Equal(declared, listed) {
		t.Errorf("docs/upgrading.md must give each format's version and migration.\nThe code has %v\nThe page has %v", declared, listed)
	}
}
