#!/usr/bin/env bash
# Builds a release for this machine, installs each of its packages outside the checkout, and uses what was installed.
set -euo pipefail
scratch=$(mktemp -d)
trap 'rm -rf "$scratch"' EXIT
commit=$(git rev-parse HEAD)
"$(dirname "$0")/build.sh" "$scratch/release" "$(go env GOOS)/$(go env GOARCH)"
cd "$scratch"
(cd release && sha256sum --check --quiet SHA256SUMS)

mkdir -p root/etc root/var/lib/dpkg/updates
dpkg --root="$PWD/root" --log=dpkg.log --force-not-root --force-depends --force-script-chrootless --install release/*.deb
grep -q '^keyferry:' root/etc/passwd
test -f root/usr/lib/systemd/system/keyferry@.service
root/usr/bin/keyferry version | grep -x "Commit: $commit"
root/usr/bin/keyferry demo

tar -xzf release/*.tar.gz --strip-components 1 --one-top-level=archive
cmp archive/keyferry root/usr/bin/keyferry

npm install --silent --no-audit --no-fund --prefix app ./release/*.tgz
cd app
node --input-type=module --eval 'import { open } from "keyferry"'
test -s node_modules/keyferry/dist/keyferry.wasm
