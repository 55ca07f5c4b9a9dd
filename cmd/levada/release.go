package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/levada-sync/levada/internal/pg/schema"
	"github.com/levada-sync/levada/internal/query/declare"
)

// releaseFlags say what becomes of the declared queries that a file changes or lacks.
type releaseFlags struct {
	declare.Release
	until string
}

func (f *releaseFlags) add(cmd *cobra.Command) {
	flags := cmd.Flags()
	flags.StringVar(&f.until, "keep-until", "", "serve older apps the queries that the file changes or lacks through this `date`, in UTC")
	flags.StringSliceVar(&f.Redate, "redate", nil, "the `labels` of queries that are kept already, and are to get that date too")
	flags.StringSliceVar(&f.Withdraw, "withdraw", nil, "the `names` of such queries, or the labels of kept ones, to refuse from now on")
	// This spares a script the names, and is off because an older app then loses its rows. Turn it on if no app outlives a
	// release. It has no measured gain. See journal/2980-a-person-says-how-long-a-query-is-kept.md.
	flags.BoolVar(&f.WithdrawAll, "withdraw-all", false, "refuse every query that the file lacks from now on, kept ones too")
	cmd.MarkFlagsMutuallyExclusive("keep-until", "withdraw-all")
}

func (f *releaseFlags) parse() (_ declare.Release, err error) {
	if until := strings.TrimSpace(f.until); until != "" {
		if len(until) == len(time.DateOnly) {
			until += "T23:59:59Z"
		}
		if f.KeepUntil, err = time.Parse(time.RFC3339, until); err != nil {
			return f.Release, fmt.Errorf("--keep-until takes a date such as %s, or a time as in RFC 3339", usualDate())
		}
	} else if f.Redate != nil {
		return f.Release, errors.New("--redate needs --keep-until")
	}
	for _, names := range [][]string{f.Redate, f.Withdraw} {
		for i := range names {
			names[i] = strings.TrimSpace(names[i])
		}
	}
	return f.Release, nil
}

func usualDate() string { return time.Now().Add(declare.UsualKeeping).UTC().Format(time.DateOnly) }

// withCommands adds to a refusal the two commands that would end it.
func withCommands(cmd *cobra.Command, err error) error {
	names, ok := errors.AsType[declare.Undecided](err)
	if !ok {
		return err
	}
	command := cmd.CommandPath()
	cmd.Flags().Visit(func(f *pflag.Flag) {
		value := f.Value.String()
		if list, ok := f.Value.(pflag.SliceValue); ok {
			value = strings.Join(list.GetSlice(), ",")
		}
		switch {
		case f.Name == "upstream" && value == os.Getenv("LEVADA_UPSTREAM"):
		case f.Name == "upstream": // which may have a password
			command += ` --upstream "$DATABASE_URL"`
		case f.Value.Type() == "stringArray": // whose values may have commas
			for _, item := range f.Value.(pflag.SliceValue).GetSlice() {
				command += " --" + f.Name + " " + shellWord(item)
			}
		case f.Value.Type() == "bool":
			command += " --" + f.Name + "=" + value
		default:
			command += " --" + f.Name + " " + shellWord(value)
		}
	})
	return fmt.Errorf("nothing was applied, since %w\n\nTo go on serving those apps until a date:\n  %s --keep-until %s\n"+
		"To refuse the queries now, so that those apps lose their rows and are told to update:\n  %[2]s --withdraw %[4]s",
		err, command, usualDate(), shellWord(strings.Join(names, ",")))
}

var plainWord = regexp.MustCompile(`^[\w@:/.,=-]+$`)

func shellWord(text string) string {
	if plainWord.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

func printRelease(c declare.Changes) {
	for _, k := range c.Dated {
		fmt.Printf("Older apps may open the former %s until %s. It is kept as %s.\n", k.Name(), k.End(), k.Label)
	}
	if len(c.Withdrawn) > 0 {
		fmt.Printf("Withdrew %s.\n", strings.Join(c.Withdrawn, ", "))
	}
	for _, name := range c.Missed {
		fmt.Printf("There is no former query to withdraw as %s.\n", name)
	}
	for _, k := range c.Spared {
		fmt.Printf("An earlier %s is still served until %s. To end that, give --withdraw %s.\n", k.Name(), k.End(), shellWord(k.Label))
	}
}

func addReassign(cmd *cobra.Command, names *[]string) {
	cmd.Flags().StringArrayVar(names, "reassign", nil, "let every app and queued write that uses this `name` reach what a "+
		"migration has given it to: TABLE.COLUMN, TABLE or ENUM.LABEL; repeat it for each")
}

func printUnanswered(questions schema.Questions) {
	if len(questions) > 0 {
		need := questions.Need()
		fmt.Printf("%s:\n  %s\n", need.Why, need.Command)
	}
}
