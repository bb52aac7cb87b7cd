#!/bin/bash
# Usage: install-packages.sh LIST...
# Installs the packages in debian-packages/LIST.txt that this machine lacks, as root or through sudo.
set -euo pipefail

packages=()
for list in "$@"; do
  mapfile -t -O "${#packages[@]}" packages < "$(dirname "$0")/debian-packages/$list.txt"
done

if ! command -v dpkg-query > /dev/null; then
  echo "This is not a Debian system. Install the equivalents of: ${packages[*]}"
  exit 0
fi

missing=()
for package in "${packages[@]}"; do
  if [[ $(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2> /dev/null) != installed* ]]; then
    missing+=("$package")
  fi
done
((${#missing[@]} > 0)) || exit 0

echo "Installing missing Debian packages: ${missing[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet --yes --option DPkg::Lock::Timeout=600)
if ((EUID != 0)); then
  if ! command -v sudo > /dev/null; then
    echo "That needs root or sudo. As root, run: apt-get update && apt-get install ${missing[*]}" >&2
    exit 1
  fi
  apt_get=(sudo "${apt_get[@]}")
fi
# One broken source fails the update, although the others may have every package.
"${apt_get[@]}" update || true
"${apt_get[@]}" install --no-install-recommends "${missing[@]}"
