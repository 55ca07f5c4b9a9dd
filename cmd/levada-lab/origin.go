package main

import (
	"debug/buildinfo"
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/levada-sync/levada/lab/report"
)

// localFlags say only where files go on this machine, or are secret. A report that is kept should have neither.
var localFlags = []string{
	"json", "html", "db-dir", "work-dir", "dir", "profile", "levada", "keep", "nodes-ca", "secret", "admins", "admin-token",
}

// linkedCommit finds what make build has told the linker.
var linkedCommit = regexp.MustCompile(`/admin\.commit=([0-9a-f]+)(-dirty)?`)

const unknownCommit = "the report cannot name the commit of the program that was measured; build that with make build"

// originOf says how to repeat a run: its command, and the commit of the program that it measured.
func originOf(command *cobra.Command, program string) report.Origin {
	origin := report.Origin{
		Command: commandLine(command), Date: time.Now().UTC().Format(time.DateOnly), Cores: runtime.NumCPU(),
	}
	dir := filepath.Dir(program)
	git := func(args ...string) string {
		output, _ := exec.Command("git", append([]string{"-C", dir}, args...)...).Output()
		return strings.TrimSpace(string(output)) // empty without git, or outside a checkout
	}
	if info, err := buildinfo.ReadFile(program); err == nil {
		for _, setting := range info.Settings {
			switch setting.Key {
			case "-ldflags":
				if stamp := linkedCommit.FindStringSubmatch(setting.Value); stamp != nil {
					origin.Commit, origin.Modified = stamp[1], stamp[2] != ""
				}
			case "vcs.revision":
				origin.Commit = setting.Value
			case "vcs.modified":
				origin.Modified = setting.Value == "true"
			}
		}
	}
	if origin.Commit == "" { // a plain go build does not stamp a program in a linked worktree
		origin.Commit, origin.Modified = git("rev-parse", "HEAD"), git("status", "--porcelain", "-uno") != ""
	}
	if origin.Commit != "" {
		if origin.Subject = git("log", "-1", "--format=%s", origin.Commit); origin.Subject == "" {
			dir = "." // the program may be a copy, while the run is made from the checkout
			origin.Subject = git("log", "-1", "--format=%s", origin.Commit)
		}
	} else {
		slog.Warn(unknownCommit)
	}
	return origin
}

var needsNoQuotes = regexp.MustCompile(`^[\w./:,+=@-]+$`)

func commandLine(command *cobra.Command) string {
	words := []string{command.CommandPath()}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if slices.Contains(localFlags, flag.Name) {
			return
		}
		values := []string{flag.Value.String()}
		if list, ok := flag.Value.(pflag.SliceValue); ok {
			values = list.GetSlice()
		} else if flag.Value.Type() == "stringToString" {
			values[0] = strings.Trim(values[0], "[]")
		}
		for _, value := range values {
			words = append(words, "--"+flag.Name+spellValue(flag, value))
		}
	})
	return strings.Join(words, " ")
}

func spellValue(flag *pflag.Flag, value string) string {
	if address, err := url.Parse(value); err == nil && address.User != nil {
		value = address.Redacted()
	}
	switch here, _ := os.Getwd(); {
	case value == flag.NoOptDefVal:
		return ""
	case flag.Name == "workload" && filepath.IsAbs(value):
		if inside, err := filepath.Rel(here, value); err == nil && filepath.IsLocal(inside) {
			value = inside
		} else {
			value = filepath.Base(value)
		}
	}
	if !needsNoQuotes.MatchString(value) {
		value = "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
	}
	return "=" + value
}
