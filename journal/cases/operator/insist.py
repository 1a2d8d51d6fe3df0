"""Runs a command, and again with the flag that a refusal offers. The case sees only the last run's output.

--is-off is always given when asked for. The others only if the case names them in INSIST, since a refusal may be what it tests.
"""
import os
import re
import subprocess
import sys

OFFERS = {
    "--is-off": r"add --is-off (\S*\w)",
    "--head": r"To give those updates up, say --head (\S*\w)",
    "--nodes-down": r"too few nodes are running()",
    "--including-unknown": r"the directory has no label()",
}
command, allowed = sys.argv[1:], ["--is-off", *os.environ.get("INSIST", "").split()]
while True:
    done = subprocess.run(["setpriv", "--pdeathsig", "KILL", *command], capture_output=True)
    said = (done.stderr + done.stdout).decode(errors="replace")
    offers = {flag + "=" + value if value else flag for flag in allowed for value in re.findall(OFFERS[flag], said)}
    if done.returncode == 0 or offers <= set(command):
        break
    command += sorted(offers - set(command))
sys.stdout.buffer.write(done.stdout)
sys.stderr.buffer.write(done.stderr)
sys.exit(done.returncode)
