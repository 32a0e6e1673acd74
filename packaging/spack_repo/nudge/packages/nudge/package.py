from pathlib import Path

from spack.package import depends_on, version
from spack_repo.builtin.build_systems.cmake import CMakePackage


class Nudge(CMakePackage):
    """Runs a simulation as a graph of small tasks with distributed work stealing, and commits every step on 3 nodes."""

    # The checkout that holds this recipe.
    git = Path(__file__).resolve().parents[5].as_uri()

    version("main", branch="main")

    depends_on("c", type="build")
    depends_on("cxx", type="build")
    depends_on("cmake@3.25:", type="build")
    depends_on("pkgconfig", type=("build", "run"))

    # The versions are those that Nudge is tested with, or the closest that Spack has.
    depends_on("abseil-cpp@20220623 cxxstd=17")
    depends_on("asio@1.22")
    depends_on("cereal@1.3")
    depends_on("cli11@2.1")
    depends_on("cowsql-raft@0.22.1")
    depends_on("cpp-httplib@0.11:0.15")
    depends_on("fmt@9")
    depends_on("hwloc@2:")
    depends_on("lz4")
    depends_on("nlohmann-json@3.11:")
    depends_on("openssl@3:")
    depends_on("random123@1.14:", type="build")
    depends_on("spdlog@1.10:1.12")
    depends_on("tomlplusplus@3")
    depends_on("xxhash@0.8:")
    depends_on("zstd")

    def cmake_args(self) -> list[str]:
        return [self.define("NUDGE_BUILD_TESTS", False), self.define("CMAKE_UNITY_BUILD", True)]
