#pragma once

#include "query/filter_cost.h"
