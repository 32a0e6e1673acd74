// Halo reuse and the freeing of temporary fields must change no value, in any nesting of the control constructs.
#include <gtest/gtest.h>

#include <random>

#include "mesh/testing/snapshot.h"

namespace nudge::mesh {
namespace {

class RandomProgram final : public Simulation<2> {
 public:
  /// If `prevents_reuse`, each field is rewritten with its own values before each construct.
  RandomProgram(int seed, bool prevents_reuse)
      : Simulation({.root_patches = {2, 2}, .patch_cells = 8, .max_level = 1, .boundaries = {Boundary::kWall}}),
        random_(seed),
        prevents_reuse_(prevents_reuse) {
    for (const Lifetime lifetime : {Lifetime::kPersistent, Lifetime::kPersistent, Lifetime::kStep, Lifetime::kStep}) {
      fields_.push_back(add_field("field_" + std::to_string(fields_.size()),
                                  {.halo_width = 1 + draw_index(2),
                                   .corner_ghosts = draw_index(2) == 0,
                                   .lifetime = lifetime,
                                   .prolongation = static_cast<Prolongation>(draw_index(3))}));
    }
    set_initializer([field = fields_[0]](Region& region) {
      const Index position = region.get_geometry().position;
      region.for_each_cell([&](const Index& cell) {
        region.write(field)(cell) = hash_to_unit({position[0], position[1], cell[0], cell[1]});
      });
    });
    set_refinement_criterion(create_random_criterion(seed), {fields_[0]});
    for (const Field temporary : {fields_[2], fields_[3]}) add_average({fields_[0], fields_[1]}, temporary, 0);
    for (int count = 0; count < 3; ++count) add_random_constructs(0, false);
  }

 private:
  int draw_index(int count) { return static_cast<int>(random_() % count); }
  Field draw_field() { return fields_[draw_index(4)]; }

  /// Reads ghost cells unless `offset` is 0.
  KernelBuilder add_average(std::array<Field, 2> inputs, Field output, int offset) {
    KernelBuilder kernel = add_kernel("average", [=](Region& region) {
      const InputView first = region.read(inputs[0]), second = region.read(inputs[1]);
      const OutputView result = region.write(output);
      region.for_each_cell([&](const Index& cell) {
        result(cell) = 0.5 * (first(shift_index(cell, 0, offset)) + second(shift_index(cell, 1, offset)));
      });
    });
    for (const Field input : inputs) offset == 0 ? kernel.reads_local(input) : kernel.reads(input);
    return kernel.writes(output);
  }

  void add_random_kernel() {
    const std::array inputs{draw_field(), draw_field()};
    const Field output = draw_field();
    const int offset = draw_index(3) - 1, interior_task_count = draw_index(2);
    const auto compute_flux = [=](Region& region, int axis, const OutputView& flux) {
      const InputView input = region.read(inputs[1]);
      region.for_each_face(axis, [&](const Index& face) { flux(face) = input(shift_index(face, axis, -1)); });
    };
    (draw_index(3) == 0 ? add_flux_update("advect", inputs[0], 0.01, compute_flux, {inputs[1], output, 0.5})
                        : add_average(inputs, output, offset))
        .set_interior_task_count(interior_task_count);
  }

  void add_random_constructs(int depth, bool is_in_retry) {
    const auto add_body = [&] { add_random_constructs(depth + 1, is_in_retry); };
    for (int count = 1 + draw_index(3); count > 0; --count) {
      for (const Field field : prevents_reuse_ ? fields_ : std::vector<Field>()) add_average({field, field}, field, 0);
      const int choice = depth < 2 ? draw_index(10) : 9;
      const auto should_continue = [limit = draw_index(3)](Control& control) {
        return std::cmp_less(control.get_iteration(), limit);
      };
      if (choice == 0) {
        add_while(should_continue, add_body);
      } else if (choice == 1) {
        add_do_while(add_body, should_continue);
      } else if (choice == 2 && !is_in_retry) {
        add_retry([&] { add_random_constructs(depth + 1, true); },
                  [](Control& control) { return control.get_attempt() == 0; });
      } else if (choice == 3) {
        const std::array inputs{draw_field(), draw_field()};
        add_subcycle([&] { add_average(inputs, draw_field(), 1); });
      } else {
        add_random_kernel();
      }
    }
  }

  std::mt19937 random_;
  bool prevents_reuse_;
  std::vector<Field> fields_;
};

TEST(RandomProgram, HasTheSameValuesIfEveryHaloIsExchanged) {
  for (int seed = 0; seed < 100; ++seed) {
    const StepSnapshot actual = run_simulation(RandomProgram(seed, false), 3).back();
    const StepSnapshot expected = run_simulation(RandomProgram(seed, true), 3).back();
    ASSERT_EQ(actual.patches.size(), expected.patches.size());
    for (std::size_t index = 0; index < actual.patches.size(); ++index) {
      for (const Field field : {Field{0}, Field{1}}) {
        ASSERT_TRUE(
            std::ranges::equal(actual.patches[index].get_values(field), expected.patches[index].get_values(field)))
            << "seed " << seed;
      }
    }
  }
}

}  // namespace
}  // namespace nudge::mesh
