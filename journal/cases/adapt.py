#!/usr/bin/env python3
"""adapt.py FROM TO copies the outside cases, and adapts the copy's set-ups to 0.7.0. TO/run then runs them.

It changes what the operator types and how an app calls the client. See ../the-outside-cases-on-0.7.0.md.
"""
import re
import shutil
import subprocess
import sys
from pathlib import Path

import replace_update

HERE = Path(__file__).parent
COPY = Path(sys.argv[2])

# What a case's operator says when a refusal asks for it. See operator/insist.py.
INSIST = {
    "--head": "admitted/05 admitted/10 admitted/14 admitted/19 leads/15 outside/05 publish/02 rescue/01 rescue/08 vault/05 vault/08 vault/10 vault/14",
    "--nodes-down": "admitted/05 admitted/10 argued/02 leads/15 storage/09",
    "--including-unknown": "admitted/05 vault/01 vault/16",
    "--erasures-gathered": "rescue/09 upgrade/03",
}


def edit(files: str, old: str, new: str) -> None:
    """Replaces some text in the files that some patterns name. Each pattern must name a file that has it."""
    for pattern in files.split():
        found = [file for file in COPY.glob(re.sub(r"/(\d+)/", r"/\1-*/", pattern)) if old in file.read_text()]
        if not found:
            sys.exit(f"{pattern} lacks {old!r}")
        for file in found:
            file.write_text(file.read_text().replace(old, new))


def seat_operator(case: Path) -> None:
    """Puts operator/keyferry on a case's PATH."""
    name = f"{case.parent.name}/{case.name.split('-')[0]}"
    flags = " ".join(flag for flag, cases in INSIST.items() if name in cases.split())
    line = f'export KEYFERRY_ITSELF=${{KEYFERRY_ITSELF:-$(command -v keyferry)}} PATH=$(cd "$(dirname "$0")/../../.operator" && pwd):$PATH INSIST="{flags}"'
    if any(re.search(r"objects_with|holding\(", story.read_text()) for story in case.glob("show.py")):
        line += " PURGES=1"  # it searches a backup for an erased value, which by default now stays for a week
    first, rest = (case / "show.sh").read_text().split("\n", 1)
    (case / "show.sh").write_text("\n".join((first, line, rest)))


replace_update.main(*sys.argv[1:])
subprocess.run(["chmod", "-R", "u+w", COPY], check=True)
shutil.copytree(HERE / "operator", COPY / ".operator")
for script in COPY.glob("*/*/show.sh"):
    if script.parts[-3] != "defaults":  # those test the new guards, and run as they are
        seat_operator(script.parent)
for lab in COPY.glob("*/*/lab.py"):
    if (lab.parent / "s3.py").exists():
        lab.write_text(lab.read_text() + "\n\n" + (HERE / "tls_store.py").read_text())

# These signal the command, or copy the program.
edit("vault/02/lab.py vault/04/lab.py vault/17/lab.py vault/18/lab.py", 'Popen(["keyferry", *map', 'Popen(["env", "FIRST_WORD=1", "keyferry", *map')
edit("stress/05/show.sh", 'cp "$(command -v keyferry)"', 'cp "$KEYFERRY_ITSELF"')

edit("admitted/05/show.py", 'kf("erase", "alice"); say("erase:"', 'kf("erase", "alice", "--sparing-later"); say("erase:"')

# A copied trial cluster is now refused. The thief vouches for it, on a machine of their own.
edit("forks/*/fork.sh", 'must keyferry up --dir "$dir"; done', 'must env XDG_CACHE_HOME="$dir.cache" keyferry up --dir "$dir" --vouch; done')

# Token keys now need an issuer, which each token must name. The apps' cases had one already.
ISSUER = "https://login.example/"
for file in COPY.glob("*/*/**/*"):
    if file.suffix in (".sh", ".py", ".go", ".mjs"):
        text = file.read_text()
        text = re.sub(r"""(\[tokens\]\\nkeys = (["'])[^"']*\2\\n)""", rf"\1issuer = \2{ISSUER}\2\\n", text)
        text = re.sub(r'(\\?")aud\1: ?\1(keyferry|other)\1,', rf"\g<0>\1iss\1:\1{ISSUER}\1,", text)
        text = text.replace('aud="keyferry",', f'aud="keyferry", iss="{ISSUER}",').replace('{ aud: "keyferry",', f'{{ iss: "{ISSUER}", aud: "keyferry",')
        file.write_text(text)
# This case gave a cluster its first issuer, and now changes the issuer.
edit("edge/05/show.py", rf"""issuer = "{ISSUER}"\n' + setting""", "' + setting")
edit("edge/05/show.py", f'"{ISSUER}"' + r"\n'))", rf""""%s"\n' % (FIRST := "{ISSUER}" if CONTROL else "https://former.example/")))""")
edit("edge/05/show.py", 'iss=ISSUER) for kid in ("first", "second"))', 'iss=iss) for kid, iss in (("first", FIRST), ("second", ISSUER)))')
edit("edge/05/show.py", r'''"rate = 2000\n" if''', r''''rate = 2000\nissuer = "%s"\n' % ISSUER if''')

# The app stores each base with its queued value, as the changelog says.
edit("phone/06/show.sh", "contact() {", "export APP_OUTBOX=$T\ncontact() {")
edit("phone/11/show.sh", "phone() {", "export APP_OUTBOX=$T\nphone() {")
edit("record/95/phone.go", "\t\tm := &mortal{", '\t\tos.Setenv("APP_OUTBOX", dir)\n\t\tm := &mortal{')
# This device must write before it owns the label, so its base is a lookup's.
edit("phone/01/phone.go", 'appUpdate_a50bcf(phone, ctx, label, []byte("own-key"))', 'phone.Replace(ctx, must(phone.Lookup(ctx, label)), []byte("own-key"))')

# Dropping a token key ends once the nodes have the new config/, so the operator repeats it then.
for story, run in ("vault/03", "must"), ("admitted/13", "insist"), ("admitted/20", "insist"):
    key = "key" if story == "vault/03" else '"token-key"'
    edit(story + "/show.py", f'{run}("rotate", {key}, step); spread();',
         f'r = kf("rotate", {key}, step); spread(); r.rc == 0 or (time.sleep(2), {run}("rotate", {key}, step), spread());')

# After a cancelled recovery a plain repeat is refused. This flag does what a repeat did in 0.6.1.
edit("vault/17/show.py", 'must("erase", "alice")', 'must("erase", "alice", *["--including-later", "--reference", "again"] * len(codes))')

# vouch refuses a head before one that the folder has seen. These cases need the false word, so their folder forgets.
edit("quorum/02/show.py", '        need(lab.kf("vouch",', '        shutil.rmtree(lab.ops + "/seen", ignore_errors=True)\n        need(lab.kf("vouch",')
edit("rescue/09/show.sh", "cold_start() { boot_log old;", 'cold_start() { rm -rf "$D/seen"; boot_log old;')

# Only 0.6.1 rolls to this release, and `reserve` is gone. So a cluster of 0.5.0 rolls through each release between.
edit("run", 'if [ -z "${KEYFERRY_JS-}" ]', """for release in 0_6_0=3c32d5c0 0_6_1=a4ed8516; do
	name=KEYFERRY_${release%=*}
	[ -z "${!name-}" ] && needs "$name" || continue
	export "$name=$scratch/$name/keyferry"
	mkdir "$scratch/$name" && git archive "${release#*=}" | tar -x -C "$scratch/$name" &&
		go -C "$scratch/$name" build -trimpath -o "${!name}" ./cmd/keyferry || exit 2
done
if [ -z "${KEYFERRY_JS-}" ]""")
BETWEEN = 'os.environ["KEYFERRY_0_6_0"], os.environ["KEYFERRY_0_6_1"]'
edit("upgrade/03/case.py upgrade/06/case.py", "roll(*nodes())", f"[roll(*nodes(), by=release) for release in ({BETWEEN}, NEW)]")
edit("upgrade/03/case.py", '    must("reserve", "new")\n', "")
edit("upgrade/06/case.py", 'must("reserve", "old")\n', "")
edit("quorum/07/show.py", '''    for m in running + [new]:
        m.program = "keyferry"''', f'''    for release, m in ((release, m) for release in ({BETWEEN}, "keyferry") for m in running + [new]):
        m.program = release''')
edit("quorum/07/show.py", '    need(until(lambda: lab.kf("reserve", "old").returncode == 0, 30), "reserve failed")\n', "")
# These two are about a cluster in the middle of its roll, so they start from 0.6.1.
edit("upgrade/01/lab.py upgrade/07/lab.py", "KEYFERRY_0_5", "KEYFERRY_0_6_1")
# This one is about stored data, which still opens. The replica has converted it before its sequencer is upgraded.
edit("upgrade/02/case.py", "    if stays_up(25):\n", '    if stays_up(25):\n        roll(*role("sequencers"))\n')

# A log with one witness now waits for `vouch` once that has restarted.
edit("operator/05/show.sh", 'within 30 ready || unfit "$n did not restart"',
     """within 30 eval 'ready || { run keyferry vouch --dir "$D" old "$(status ".logs[0].tree_size")"; false; }' || unfit "$n did not restart\"""")
# status now has a state of its own for a node that refuses the folder, and used to call it down.
edit("operator/05/show.sh", 'select(.state != "down")', 'select(.state != "down" and .state != "refuses-certificate")')

# These passed before they reached their check, and are now stricter.
edit("vault/14/show.py", "json.dumps(root)", "json.dumps(root, indent=1)")
edit("edge/02/show.py", '* 32), limited, now())', '* 32), token("--only", "friend"), now())')
# It ended once any message named the edges. It now publishes the archive, and goes on to restart the edge.
edit("edge/11/show.py", 'archive = "https://%s/keys"', 'archive = "http://%s/archive"')
edit("edge/11/show.py", "# The runbook,", 'spawn("www", sys.executable, "-m", "http.server", "-b", "127.0.0.1", "-d", OPS, str(ports["archive"]))\n# The runbook,')
edit("edge/11/show.py", "if any(re.search(", "if False and any(re.search(")

# These call an internal function, which now takes a context.
edit("collapse/*/crowd.go", "deploy.ReadKeys(", "deploy.ReadKeys(context.Background(), ")
# It follows the manual's advice, which has moved.
edit("leads/12/show.py", 'open("docs/backups.md")', 'open("docs/operations.md")')
