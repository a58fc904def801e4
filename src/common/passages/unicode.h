#pragma once

#include "common/unicode.h"
