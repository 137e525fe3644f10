// 3-D views for microtome._native.
#pragma once

#include <pybind11/stl.h>

#include "formats/image.h"
#include "microtome/client.h"
#include "microtome/render.h"
#include "waiting.h"

namespace microtome::python {

// Binds an option that is a member of the view, or of its look.
template <class Value>
auto of_view(Value render::View::* member) {
  return [member](RenderOptions& options, const Value& value) { options.view.*member = value; };
}
template <class Value>
auto of_view(Value render::Look::* member) {
  return [member](RenderOptions& options, const Value& value) { options.view.look.*member = value; };
}

inline void bind_render_options(py::module_& module) {
  using render::View;
  py::class_<RenderOptions>(module, "RenderOptions")
      .def(py::init([](std::uint64_t floor, double asked_s) {
        return RenderOptions{.min_version = floor, .asked_at = time_of(asked_s)};
      }))
      .def_readwrite("preset", &RenderOptions::preset)
      .def_readwrite("coarse", &RenderOptions::coarse)
      .def_property("depth", nullptr, of_view(&render::Look::depth))
      .def_property("lit", nullptr, of_view(&render::Look::lit))
      .def_property("eye", nullptr, of_view(&View::from))
      .def_property("up", nullptr, of_view(&View::up))
      .def_property("centre", nullptr, of_view(&View::centre))
      .def_property("pixel", nullptr, of_view(&View::pixel))
      .def_property("step", nullptr, of_view(&View::step))
      .def_property("level", nullptr, of_view(&View::level))
      .def_property("time", nullptr, [](RenderOptions& how, std::uint32_t time) { how.frame.time = time; })
      .def_property("channel", nullptr,
                    [](RenderOptions& how, std::uint32_t channel) { how.frame.channel = channel; })
      .def_property("size", nullptr,
                    [](RenderOptions& how, std::pair<std::uint32_t, std::uint32_t> size) {
                      std::tie(how.view.width, how.view.height) = size;
                    })
      .def_property(
          "clip", nullptr,
          [](RenderOptions& how, const std::array<Dims, 2>& box) { how.view.clip = {box[0], box[1]}; })
      .def_property("curve", nullptr,
                    [](RenderOptions& how, const std::vector<std::array<double, 5>>& points) {
                      for (const auto& [value, opacity, red, green, blue] : points)
                        how.view.look.curve.push_back({value, opacity, {red, green, blue}});
                    });
}

inline void bind_rendering(py::module_& module) {
  bind_render_options(module);
  py::class_<Rendering>(module, "Rendering", py::buffer_protocol())
      .def(py::init([](Client& client, const std::string& name, RenderOptions options) {
        return run_interruptibly([&](const std::stop_token& stop) {
          options.stop = stop;
          return client.render(name, options);
        });
      }))
      .def_buffer([](const Rendering& rendering) {
        return py::buffer_info(reinterpret_cast<std::uint8_t*>(rendering.pixels.data()),
                               std::ssize(rendering.pixels));
      })
      .def_readonly("width", &Rendering::width)
      .def_readonly("height", &Rendering::height)
      .def_readonly("level", &Rendering::level)
      .def_readonly("coarse", &Rendering::coarse)
      .def("sight",
           [](const Rendering& rendering) {
             const auto& [origin, u, v, ahead, pixel] = rendering.sight;
             return std::tuple(origin, u, v, ahead, pixel);
           })
      .def("scan", [](const Rendering& rendering) { return *rendering.scan; })
      .def("png", [](const Rendering& rendering) {
        const Bytes file = run_interruptibly([&](const std::stop_token&) {
          return formats::encode_rendering(rendering, formats::ImageFormat::png);
        });
        return py::bytes(reinterpret_cast<const char*>(file.data()), file.size());
      });
  module.def("pick",
             [](Client& client, const std::string& name, RenderOptions options, double column, double row) {
               const Pick pick = run_interruptibly([&](const std::stop_token& stop) {
                 options.stop = stop;
                 return client.pick(name, options, column, row);
               });
               return std::pair(*pick.scan, pick.point);
             });
}

}  // namespace microtome::python
