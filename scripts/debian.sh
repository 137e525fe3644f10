# shellcheck shell=bash
# Gets what the project needs from Debian. Sourced by ./run and .ci/run, from the repository's root.

as_root() {
  if ((EUID == 0)); then "$@"; else sudo "$@"; fi
}

# is_installed NAME...: whether any of them is.
is_installed() {
  [[ $(dpkg-query -W -f '${db:Status-Status}\n' "$@" 2>/dev/null) =~ (^|$'\n')installed ]]
}

# first_offered NAME...: prints the first that this release of Debian has, or else the last.
first_offered() {
  while (($# > 1)) && [[ ! $(LC_ALL=C apt-cache policy "$1") =~ Candidate:\ [0-9] ]]; do shift; done
  echo "$1"
}

# install_packages LIST: installs those of the file's packages that are missing.
install_packages() {
  local line names missing=() chosen=()
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian. Install the equivalents of the packages in $1 yourself." >&2
    return
  fi
  while read -r -a names; do
    is_installed "${names[@]}" || missing+=("${names[*]}")
  done < <(sed -e 's/#.*//' -e '/^\s*$/d' -e 's/|/ /g' "$1")
  ((${#missing[@]} > 0)) || return 0
  as_root apt-get -q update
  for line in "${missing[@]}"; do
    read -r -a names <<<"$line"
    chosen+=("$(first_offered "${names[@]}")")
  done
  echo "Installing ${chosen[*]}"
  as_root env DEBIAN_FRONTEND=noninteractive \
    apt-get -q -y -o DPkg::Lock::Timeout=300 --no-install-recommends install "${chosen[@]}"
}

# unpack_package NAME: leaves its files in build/debian/NAME. Nothing is installed, so no service starts.
unpack_package() {
  local folder=build/debian/$1
  [[ -d $folder ]] && return
  rm -rf "$folder.part"
  mkdir -p "$folder.part"
  (
    cd "$folder.part" || exit
    local download=(apt-get -q -o APT::Sandbox::User="$(id -un)" download "$1")
    "${download[@]}" || { as_root apt-get -q update && "${download[@]}"; } || exit
    dpkg -x ./*.deb . && rm ./*.deb
  ) || return
  mv "$folder.part" "$folder"
}
