// The problem of examples/neutrals on one level, in AMReX: pure SoA particles, amrex::Random, Redistribute.
#include <AMReX.H>
#include <AMReX_MultiFab.H>
#include <AMReX_ParmParse.H>
#include <AMReX_Particles.H>

#include <cmath>

namespace {

enum Attribute : int { kVelocity = 2, kMass = 4, kAttributeCount };
using Container = amrex::ParticleContainerPureSoA<kAttributeCount, 0>;

struct Settings {
  int cells = 256, patch_cells = 32, steps = 100, particles_per_cell = 4, particles_per_step = 500,
      balance_interval = 0;
  double dt = 1e-3;
};

void add_neutral(Container::ParticleTileType& tile, const std::array<double, kAttributeCount>& values) {
  auto& arrays = tile.GetStructOfArrays();
  arrays.GetIdCPUData().push_back(
      amrex::SetParticleIDandCPU(Container::ParticleType::NextID(), amrex::ParallelDescriptor::MyProc()));
  for (int index = 0; index < kAttributeCount; ++index) arrays.GetRealData(index).push_back(values[index]);
}

double draw_speed(double temperature) { return amrex::RandomNormal(0, std::sqrt(temperature)); }

void advance_neutrals(Container& neutrals, const amrex::MultiFab& ions, const amrex::MultiFab& temperature,
                      amrex::MultiFab& new_ions, const Settings& settings, double& mass) {
  const double dt = settings.dt, cells = settings.cells;
  for (Container::ParIterType tile(neutrals, 0); tile.isValid(); ++tile) {
    const auto data = tile.GetParticleTile().getParticleTileData();
    const auto density = ions.const_array(tile), heat = temperature.const_array(tile);
    const auto source = new_ions.array(tile);
    double tile_mass = 0;
    for (int index = 0, count = tile.numParticles(); index < count; ++index) {
      double &x = data.m_rdata[0][index], &y = data.m_rdata[1][index];
      double &u = data.m_rdata[kVelocity][index], &v = data.m_rdata[kVelocity + 1][index];
      const int i = static_cast<int>(x * cells + 0.5) - 1, j = static_cast<int>(y * cells + 0.5) - 1;
      const double a = x * cells - 0.5 - i, b = y * cells - 0.5 - j;
      const auto interpolate = [&](const auto& f) {
        return (1 - b) * ((1 - a) * f(i, j, 0) + a * f(i + 1, j, 0)) +
               b * ((1 - a) * f(i, j + 1, 0) + a * f(i + 1, j + 1, 0));
      };
      const double ion_temperature = interpolate(heat), rate = 20 * dt * interpolate(density), draw = amrex::Random();
      if (draw < rate * ion_temperature) {
        for (int corner = 0; corner < 4; ++corner) {
          source(std::clamp(i + corner % 2, 0, settings.cells - 1), j + corner / 2, 0) +=
              data.m_rdata[kMass][index] * cells * cells * (corner % 2 == 0 ? 1 - a : a) * (corner < 2 ? 1 - b : b);
        }
        amrex::ParticleIDWrapper(data.m_idcpu[index]).make_invalid();
        continue;
      }
      if (draw < rate * (ion_temperature + 1)) {
        u = draw_speed(ion_temperature);
        v = draw_speed(ion_temperature);
      }
      x += dt * u;
      y += dt * v;
      if (x < 0 || x >= 1) {
        x = x < 0 ? -x : 2 - x;
        u = -u;
      }
      tile_mass += data.m_rdata[kMass][index];
    }
    mass += tile_mass;
  }
}

void fill_ghosts(amrex::MultiFab& field, const amrex::Geometry& geometry) {
  field.FillBoundary(geometry.periodicity());
  const int last = geometry.Domain().bigEnd(0);
  for (amrex::MFIter patch(field); patch.isValid(); ++patch) {
    const auto values = field.array(patch);
    const amrex::Box box = patch.fabbox();
    for (int j = box.smallEnd(1); j <= box.bigEnd(1); ++j) {
      if (box.smallEnd(0) < 0) values(-1, j, 0) = values(0, j, 0);
      if (box.bigEnd(0) > last) values(last + 1, j, 0) = values(last, j, 0);
    }
  }
}

void run_steps(const Settings& settings) {
  // As in Nudge's report, the time includes the initial state.
  amrex::ParallelDescriptor::Barrier();
  const double start_s = amrex::second();
  const amrex::Box domain({0, 0}, {settings.cells - 1, settings.cells - 1});
  const amrex::Geometry geometry(domain, amrex::RealBox({0, 0}, {1, 1}), 0, {0, 1});
  const amrex::BoxArray boxes = amrex::BoxArray(domain).maxSize(settings.patch_cells);
  amrex::DistributionMapping ranks(boxes);
  amrex::MultiFab ions(boxes, ranks, 1, 1), temperature(boxes, ranks, 1, 1), new_ions(boxes, ranks, 1, 1);
  Container neutrals(geometry, ranks, boxes);
  const double dx = 1.0 / settings.cells;
  ions.setVal(1);
  for (amrex::MFIter patch(ions); patch.isValid(); ++patch) {
    auto& tile = neutrals.DefineAndReturnParticleTile(0, patch.index(), 0);
    amrex::LoopOnCpu(patch.validbox(), [&, heat = temperature.array(patch)](int i, int j, int) {
      heat(i, j, 0) = 0.1 + 4 * (i + 0.5) * dx * (1 - (i + 0.5) * dx);
      for (int count = 0; count < settings.particles_per_cell; ++count) {
        add_neutral(tile, {(i + amrex::Random()) * dx, (j + amrex::Random()) * dx, draw_speed(0.1), draw_speed(0.1),
                           0.01 * dx * dx / settings.particles_per_cell});
      }
    });
  }
  double mass = 0;
  for (int step = 1; step <= settings.steps; ++step) {
    fill_ghosts(ions, geometry);
    fill_ghosts(temperature, geometry);
    new_ions.setVal(0);
    mass = 0;
    advance_neutrals(neutrals, ions, temperature, new_ions, settings, mass);
    for (amrex::MFIter patch(ions); patch.isValid(); ++patch) {
      if (!patch.validbox().contains(amrex::IntVect(0, settings.cells / 2))) continue;
      auto& tile = neutrals.DefineAndReturnParticleTile(0, patch.index(), 0);
      for (int count = 0; count < settings.particles_per_step; ++count) {
        const double u = 1 + std::abs(draw_speed(0.1)), v = draw_speed(0.1), time = settings.dt * amrex::Random();
        add_neutral(tile, {time * u, 0.5 + time * v, u, v, settings.dt / settings.particles_per_step});
      }
      if (settings.particles_per_step > 0) mass += settings.dt;
    }
    // Only the neighbors of a rank take part, which is valid while no particle moves further than a patch.
    neutrals.Redistribute(0, 0, 0, static_cast<int>(8 * settings.dt / dx) + 1);
    new_ions.SumBoundary(geometry.periodicity());
    amrex::MultiFab::Add(new_ions, ions, 0, 0, 1, 0);
    fill_ghosts(new_ions, geometry);
    for (amrex::MFIter patch(ions); patch.isValid(); ++patch) {
      amrex::LoopConcurrentOnCpu(
          patch.validbox(), [next = ions.array(patch), n = new_ions.const_array(patch)](int i, int j, int) {
            next(i, j, 0) = 0.2 * (n(i, j, 0) + n(i - 1, j, 0) + n(i + 1, j, 0) + n(i, j - 1, 0) + n(i, j + 1, 0));
          });
    }
    mass += ions.sum(0, true) * dx * dx;
    amrex::ParallelDescriptor::ReduceRealSum(mass);
    if (settings.balance_interval == 0 || step % settings.balance_interval != 0) continue;
    const amrex::Vector<amrex::Long> counts = neutrals.NumberOfParticlesInGrid(0);
    amrex::Vector<amrex::Real> costs(counts.begin(), counts.end());
    for (amrex::Real& cost : costs) cost += 0.2 * settings.patch_cells * settings.patch_cells;
    ranks = amrex::DistributionMapping::makeKnapSack(costs);
    for (amrex::MultiFab* field : {&ions, &temperature, &new_ions}) {
      amrex::MultiFab moved(boxes, ranks, 1, 1);
      moved.ParallelCopy(*field);
      *field = std::move(moved);
    }
    neutrals.SetParticleDistributionMap(0, ranks);
    neutrals.Redistribute();
  }
  const double wall_s = amrex::second() - start_s;
  amrex::Print().SetPrecision(15) << R"({"wall_s": )" << wall_s << R"(, "mass": )" << mass << R"(, "neutral_count": )"
                                  << neutrals.TotalNumberOfParticles() << "}\n";
}

}  // namespace

int main(int argc, char** argv) {
  amrex::Initialize(argc, argv);
  Settings settings;
  const amrex::ParmParse input;
  input.query("cells", settings.cells);
  input.query("patch_cells", settings.patch_cells);
  input.query("steps", settings.steps);
  input.query("particles_per_cell", settings.particles_per_cell);
  input.query("particles_per_step", settings.particles_per_step);
  input.query("balance_interval", settings.balance_interval);
  input.query("dt", settings.dt);
  run_steps(settings);
  amrex::Finalize();
}
