// Switches for trials, from the environment. Not for the product.
#pragma once
#include <cstdlib>
#define TRIAL(name, otherwise) ([] { static const double value = std::getenv(#name) ? std::atof(std::getenv(#name)) : (otherwise); return value; }())
