#!/bin/bash
# Usage: install-packages.sh LIST...
# Installs the packages in debian-packages/LIST.txt that this machine lacks, as root or through sudo.
# LIST-ARCHITECTURE.txt has those that exist for one architecture only.
# Their system services are neither started nor left enabled, since only their programs are needed.
set -euo pipefail

list_directory=$(dirname "$0")/debian-packages
packages=()
for list in "$@"; do
  mapfile -t -O "${#packages[@]}" packages < "$list_directory/$list.txt"
  architecture_list=$list_directory/$list-$(uname -m).txt
  if [[ -e $architecture_list ]]; then mapfile -t -O "${#packages[@]}" packages < "$architecture_list"; fi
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
as_root=()
if ((EUID != 0)); then
  if ! command -v sudo > /dev/null; then
    echo "That needs root or sudo. As root, run: apt-get update && apt-get install ${missing[*]}" >&2
    exit 1
  fi
  as_root=(sudo)
fi
# With SYSTEMD_OFFLINE, systemctl ignores requests to start a unit. RUNLEVEL does that for sysvinit.
apt_get=("${as_root[@]}" env DEBIAN_FRONTEND=noninteractive SYSTEMD_OFFLINE=1 RUNLEVEL=1
  apt-get --quiet --yes --option DPkg::Lock::Timeout=600)

# update-rc.d also disables the systemd unit of the same name.
disable_new_services() {
  local script
  for script in $(dpkg-query --listfiles "${missing[@]}" 2> /dev/null | grep '^/etc/init\.d/.'); do
    echo "Disabling the service ${script##*/}"
    "${as_root[@]}" update-rc.d "${script##*/}" disable
  done
}
trap disable_new_services EXIT
# One broken source fails the update, although the others may have every package.
"${apt_get[@]}" update || true
"${apt_get[@]}" install --no-install-recommends "${missing[@]}"
