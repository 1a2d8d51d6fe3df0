#!/usr/bin/env python3
"""replace_update.py FROM TO copies a folder of outside cases, and rewrites the copy's programs for a client with no Update.

Each program gets what an app must now do for itself: it keeps the last answer from Own, a save or a conflict, and passes
that to Replace. With no such answer it calls Own first. If APP_OUTBOX names a folder, it also stores that answer there, and
each call's base until the call has an outcome. A case with one device needs that if it repeats a call in another process.
"""
import hashlib
import re
import shutil
import subprocess
import sys
from pathlib import Path

IMPORTS = """
import (
	appcontext "context"
	appsha "crypto/sha256"
	appjson "encoding/json"
	apperrors "errors"
	appfmt "fmt"
	appos "os"
	appreflect "reflect"
	appsync "sync"

	appclient "keyferry.example/keyferry/client"
)
"""

APP = """
type appDevice_N interface {
	Own(appcontext.Context, []byte) (appclient.Answer, error)
	Replace(appcontext.Context, appclient.Answer, []byte) (appclient.Answer, error)
}

var appBases_N appsync.Map

func appKey_N(device appDevice_N, label []byte) any {
	v := appreflect.Indirect(appreflect.ValueOf(device))
	if inner := v.FieldByName("Client"); inner.IsValid() {
		return [2]any{inner.Interface(), string(label)}
	}
	return [2]any{device, string(label)}
}

func appKeep_N(device appDevice_N, answer appclient.Answer) {
	appBases_N.Store(appKey_N(device, answer.Label), answer)
	if stored, _ := appjson.Marshal(answer); appos.Getenv("APP_OUTBOX") != "" {
		appos.WriteFile(appfmt.Sprintf("%s/last-%x", appos.Getenv("APP_OUTBOX"), answer.Label), stored, 0o600)
	}
}

func appOwn_N(device appDevice_N, ctx appcontext.Context, label []byte) (appclient.Answer, error) {
	answer, err := device.Own(ctx, label)
	if err == nil {
		appKeep_N(device, answer)
	}
	return answer, err
}

func appUpdate_N(device appDevice_N, ctx appcontext.Context, label, value []byte) (base appclient.Answer, err error) {
	outbox := appos.Getenv("APP_OUTBOX")
	entry := appfmt.Sprintf("%s/base-%x", outbox, appsha.Sum256(appfmt.Appendf(nil, "%x %x", label, value)))
	if stored, unread := appos.ReadFile(entry); outbox != "" && unread == nil {
		err = appjson.Unmarshal(stored, &base)
	} else if kept, ok := appBases_N.Load(appKey_N(device, label)); ok {
		base = kept.(appclient.Answer)
	} else if stored, unread := appos.ReadFile(appfmt.Sprintf("%s/last-%x", outbox, label)); outbox != "" && unread == nil {
		err = appjson.Unmarshal(stored, &base)
	} else {
		base, err = appOwn_N(device, ctx, label)
	}
	if stored, _ := appjson.Marshal(base); err == nil && outbox != "" {
		err = appos.WriteFile(entry, stored, 0o600)
	}
	if err != nil {
		return appclient.Answer{}, err
	}
	answer, err := device.Replace(ctx, base, value)
	if conflict, lost := apperrors.AsType[*appclient.ConflictError](err); lost {
		base = conflict.Winner
	} else if base = answer; err != nil {
		return answer, err
	}
	if appKeep_N(device, base); outbox != "" {
		appos.Remove(entry)
	}
	return answer, err
}
"""

SHOWN = """
// appShown_N takes a flagged answer out of its error, so that the case sees the value and the flag as before.
func appShown_N(answer appclient.Answer, err error) (appclient.Answer, error) {
	if reverted, ok := apperrors.AsType[*appclient.RevertedError](err); ok {
		return reverted.Answer, nil
	}
	return answer, err
}
"""

# The programs in other languages repeat no call, so they only take their base from own.
WRAPPERS = (
    ("*.mjs", r'\b(p|phone|service|late|sleeper)\.update\(([^,()]+), ([^,()]+)\)', r"\1.own(\2).then((base) => \1.replace(base, \3))"),
    ("*.java", r'open\("thief"\)\.update\(', 'var thief = open("thief"); thief.update('),
    ("*.java", r"\b(phone|thief)\.update\(null, (\w+), ", r"\1.replace(null, \1.own(null, \2), "),
)


def rewrite(program: Path, suffix: str) -> None:
    """Rewrites one file. Its helpers have a suffix of their own, since a folder may hold one program or several."""
    rules = ["a.Update(b, c, d) -> appUpdate_N(a, b, c, d)", "a.Own(b, c) -> appOwn_N(a, b, c)"]
    if reads_flag := ".Reverted" in program.read_text():
        rules.append("a.Lookup(b, c) -> appShown_N(a.Lookup(b, c))")
    for rule in rules:
        subprocess.run(["gofmt", "-w", "-r", rule, program], check=True)
    source = re.sub(r"(?m)^package \w+\n", lambda clause: clause[0] + IMPORTS, program.read_text(), count=1) + APP + SHOWN * reads_flag
    program.write_text(re.sub(r"\b(app[A-Z]\w*)_N\b", rf"\1_{suffix}", source))


def main(source: str, copy: str) -> None:
    shutil.copytree(source, copy, symlinks=True)
    for program in Path(copy).rglob("*.go"):
        if ".Update(" in program.read_text() and not program.match("devices/old.go"):  # which drives an earlier client
            rewrite(program, hashlib.sha256(program.name.encode()).hexdigest()[:6])
    for script in Path(copy).glob("ledger/05-*/show.sh"):
        script.write_text(script.read_text().replace("must kf up", 'export APP_OUTBOX=$T\nmust kf up', 1))
    for pattern, call, replacement in WRAPPERS:
        for program in Path(copy).rglob(pattern):
            program.write_text(re.sub(call, replacement, program.read_text()))


if __name__ == "__main__":
    main(*sys.argv[1:])
