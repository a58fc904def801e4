#pragma once

#include "schema/value_tally.h"
