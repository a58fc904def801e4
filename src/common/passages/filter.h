#pragma once

#include "query/filter.h"
