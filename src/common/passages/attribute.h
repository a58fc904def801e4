#pragma once

#include "schema/attribute.h"
