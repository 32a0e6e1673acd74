from spack.package import depends_on, version
from spack_repo.builtin.build_systems.autotools import AutotoolsPackage


class CowsqlRaft(AutotoolsPackage):
    """libraft, without its libuv backend. Spack's package named raft is an unrelated program."""

    homepage = "https://raft.readthedocs.io"
    git = "https://github.com/cowsql/raft.git"

    version("0.22.1", tag="v0.22.1", commit="9edb176a7924ce2b943cb56552366dc4b5a1a6b7")

    depends_on("c", type="build")
    depends_on("autoconf", type="build")
    depends_on("automake", type="build")
    depends_on("libtool", type="build")
    depends_on("pkgconfig", type="build")

    def configure_args(self) -> list[str]:
        return ["--disable-uv", "--without-lz4"]
